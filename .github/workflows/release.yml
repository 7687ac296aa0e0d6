# Builds and tests the wheels. A tag such as v0.4.0 also publishes them, by trusted publishing.
name: Release

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  build:
    strategy:
      matrix:
        include:
          - { arch: x86_64, runner: ubuntu-24.04 }
          - { arch: aarch64, runner: ubuntu-24.04-arm }
    runs-on: ${{ matrix.runner }}
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - uses: actions/setup-python@v5
        with:
          python-version: "3.13"
      - name: Check that the tag is the version, and that the changelog has it
        if: github.ref_type == 'tag'
        run: |
          grep -qxF "version = \"${GITHUB_REF_NAME#v}\"" Cargo.toml
          grep -qxF "## ${GITHUB_REF_NAME#v}" CHANGELOG.md
      - run: rustup update stable
      - run: cargo test --locked -p gridshift-reduce
      - run: make wheel test-wheel
      - name: Run the binary on glibc 2.17
        run: >
          docker run --rm --volume "$PWD/.tools/installed/bin/gridshift:/usr/bin/gridshift:ro"
          quay.io/pypa/manylinux2014_${{ matrix.arch }}
          gridshift run 'synth://?years=2019..2019&grid=8x10' /tmp/p90.zarr --reduce quantile:0.9
      - if: matrix.arch != 'x86_64'
        run: rm dist/*.tar.gz dist/*-any.whl
      - uses: actions/upload-artifact@v4
        with:
          name: ${{ matrix.arch }}
          path: dist/

  client:
    needs: build
    strategy:
      matrix:
        runner: [macos-15, windows-2025]
    runs-on: ${{ matrix.runner }}
    defaults:
      run:
        shell: bash
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - uses: actions/setup-python@v5
        with:
          python-version: "3.13"
      - uses: actions/download-artifact@v4
        with:
          path: dist/
          merge-multiple: true
      - name: Let pip choose among all the files of the release
        run: pip install --no-index --no-deps --find-links dist gridshift
      - run: pip install 'gridshift[netcdf]' pytest pytest-timeout
      - run: pytest --noconftest tests/remote/test_connection.py

  publish:
    if: github.ref_type == 'tag'
    needs: [build, client]
    runs-on: ubuntu-24.04
    environment: release
    permissions:
      id-token: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          path: dist/
          merge-multiple: true
      - uses: pypa/gh-action-pypi-publish@release/v1
