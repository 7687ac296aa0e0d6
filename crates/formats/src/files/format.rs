//! The formats that files can have, and the extensions that they are named with.

use std::{fmt, path::Path};

/// The files of a folder that are read, and the objects that are taken for files of a set.
const EXTENSIONS: [(FileFormat, &[&str]); 2] = [
    (FileFormat::NetCdf, &["nc", "nc4", "nc3", "cdf", "netcdf"]),
    (FileFormat::Grib, &["grib", "grib1", "grib2", "grb", "grb1", "grb2"]),
];

/// What the files of a source hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileFormat {
    NetCdf,
    Grib,
    /// One file of Kerchunk's references.
    Json,
    /// A Zarr store in each zip file.
    ZippedZarr,
}

impl FileFormat {
    pub(super) fn by_extension(name: &str) -> Option<Self> {
        EXTENSIONS.iter().find(|(_, known)| has_extension(name, known)).map(|(format, _)| *format)
    }
}

impl fmt::Display for FileFormat {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::NetCdf => "NetCDF",
            Self::Grib => "GRIB",
            Self::Json => "JSON",
            Self::ZippedZarr => "Zarr",
        })
    }
}

/// Whether `name` ends in one of the `known` extensions, in any case.
pub(super) fn has_extension(name: &str, known: &[&str]) -> bool {
    let extension = Path::new(name).extension();
    extension.is_some_and(|own| known.iter().any(|known| own.eq_ignore_ascii_case(known)))
}
