# The recipe for conda-forge. From the repository's root:
#
#     rattler-build build --recipe packaging/conda --channel conda-forge
#
# A feedstock replaces `source` by the URL and the SHA-256 of the sdist, and has its own variants.
# tests/tooling/test_packaging.py checks the version and the bounds against the other manifests.

context:
  version: "0.8.0"

package:
  name: gridshift
  version: ${{ version }}

source:
  path: ../..

build:
  number: 0
  # The engine runs only on Linux. Elsewhere pip installs the client of a remote cluster.
  skip: not linux
  script:
    - cargo-bundle-licenses --format yaml --output THIRDPARTY.yml
    - MATURIN_PEP517_ARGS=--locked ${{ PYTHON }} -m pip install . --no-deps --no-build-isolation -v

requirements:
  build:
    - ${{ compiler('c') }}
    - ${{ compiler('cxx') }}
    - ${{ stdlib('c') }}
    - ${{ compiler('rust') }}
    - cargo-bundle-licenses
    - cmake
    - make
  host:
    - python
    - maturin >=1.9,<2
    - pip
  run:
    - python
    - cftime >=1.6.4
    - cloudpickle >=3
    - numpy >=2.2.5
    - obstore >=0.11
    - pint >=0.24.4
    - psutil >=5.9
    - urllib3 >=2.2
    - xarray >=2026.9
    - zarr >=3.1.6

tests:
  - python:
      imports:
        - gridshift
      pip_check: true
  - script:
      - gridshift synth era.zarr --years 2019..2020 --grid 8x10
      - gridshift run era.zarr p90.zarr --var t2m --by year --reduce quantile:0.9
      - python -c "import gridshift; assert gridshift.open('p90.zarr').t2m.shape == (2, 8, 10)"

about:
  summary: Rechunk and reduce gridded arrays far too large to hold
  license: Apache-2.0
  license_file:
    - LICENSE
    - NOTICE
    - THIRDPARTY.yml
