//! The errors of reading and writing array formats.

use std::{fmt::Display, io};

use gridshift_failure::{Failure, FailureKind, Flag, message};
use gridshift_storage::Location;

/// The result of reading or writing an array format.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure to plan from, read or encode an array. Its message names the object and says what to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The store failed, whatever it holds.
    #[error(transparent)]
    Storage(#[from] gridshift_storage::Error),

    /// The source's contents are invalid or unsupported.
    #[error(transparent)]
    Source(#[from] SourceError),

    /// The request cannot be run on this source.
    #[error(transparent)]
    Refused(#[from] gridshift_grid::InvalidRequest),

    /// An expression has no exact value for some element.
    #[error(transparent)]
    Expression(#[from] gridshift_reduce::Error),

    /// A child process could not decode an input.
    #[error(transparent)]
    Child(#[from] ChildError),

    /// A value of the result does not fit the type and the packing that the request asks for.
    #[error("{}", Failure::from(self))]
    Unpackable {
        /// The result array.
        array: String,
        /// What would become of the value.
        problem: String,
    },

    /// A compressor failed on a chunk of the result.
    #[error("{}", Failure::from(self))]
    Unencodable {
        /// The result array.
        array: String,
        /// The compressor's own error.
        cause: io::Error,
    },
}

impl Error {
    /// The store failed to `action` (a verb) `object`.
    pub fn store(action: &'static str, object: impl Display, cause: object_store::Error) -> Self {
        gridshift_storage::Error::store(action, object, cause).into()
    }

    /// Whether the request itself is at fault, and nothing was written.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::Storage(error) => error.is_refusal(),
            Self::Source(error) => {
                matches!(
                    error,
                    SourceError::UnknownFormat(_)
                        | SourceError::UnknownField { .. }
                        | SourceError::Unsupported { .. }
                        | SourceError::Unusable { .. }
                        | SourceError::FileSet { .. }
                        | SourceError::TimeOverlap { .. }
                        | SourceError::Compressed { .. }
                        | SourceError::ExtraBytes { .. }
                        | SourceError::OldResult(_)
                )
            }
            Self::Refused(_) => true,
            Self::Expression(_)
            | Self::Child(_)
            | Self::Unencodable { .. }
            | Self::Unpackable { .. } => false,
        }
    }

    /// Whether the store rejected this node's credentials or its clock. Another node may succeed.
    pub fn is_denial(&self) -> bool {
        matches!(self, Self::Storage(error) if error.is_denial())
            || matches!(self, Self::Child(error) if error.is_denial)
    }

    /// Whether the same call may succeed later, or on another node, without anyone's help.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Storage(error) if error.is_transient())
            || matches!(self, Self::Child(error) if error.is_transient)
    }
}

impl gridshift_storage::Retryable for Error {
    fn is_transient(&self) -> bool {
        self.is_transient()
    }
}

/// An [`Error`] as it comes from a child process, or the end of that process.
#[derive(Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[error("{failure}")]
pub struct ChildError {
    /// What the user is told.
    pub failure: Box<Failure>,
    /// See [`Error::is_transient`].
    pub is_transient: bool,
    /// See [`Error::is_denial`].
    pub is_denial: bool,
}

impl ChildError {
    /// What a child sends of its `error`.
    pub fn of(error: &Error) -> Self {
        let failure = Box::new(error.into());
        Self { failure, is_transient: error.is_transient(), is_denial: error.is_denial() }
    }

    /// The input `chunk` has crashed the child, which ended with this `status`.
    pub fn crashed(chunk: &str, status: &dyn Display) -> Self {
        let message = format!(
            "input chunk {chunk} crashes the process that decodes it ({status})\n  \
             Restore the chunk and run the same command again. If it is sound, report this as a bug \
             in Gridshift."
        );
        let failure = Box::new(Failure::new(FailureKind::PoisonInput, message).about(chunk));
        Self { failure, is_transient: false, is_denial: false }
    }
}

/// A fault in a source's contents. A failure to reach the source is an [`Error::Storage`].
#[derive(Debug, thiserror::Error)]
pub enum SourceError {
    /// There is no source of any format at the location.
    #[error(
        "{0} is not a Zarr group or array, and no source of another format\n  \
         Name a Zarr store, an Icechunk repository, Kerchunk's references, or NetCDF or GRIB files."
    )]
    UnknownFormat(Location),

    /// A Zarr document with an extension that every reader must understand.
    #[error(
        "the metadata {object} has the unknown field `{name}`, which may change what the values mean\n  \
         Copy the data with a program that knows this extension. If it can be ignored, mark it with \
         \"must_understand\": false."
    )]
    UnknownField {
        /// The document's address.
        object: Location,
        /// The field's name.
        name: String,
    },

    /// A file of a file set that is missing, truncated, corrupt or of another format.
    #[error(
        "cannot read the file {file}: {problem}\n  Restore the file, or leave it out of the source."
    )]
    File {
        /// The file's address.
        file: Location,
        /// What is wrong with the file.
        problem: String,
    },

    /// A file that is compressed as a whole, so that no part of it can be read alone.
    #[error(
        "cannot read {file}: {problem}\n  \
         Unpack it, and name what it holds. A zip file is read in place only if it was made without \
         compression, as by `zip -0`."
    )]
    Compressed {
        /// The file's address.
        file: Location,
        /// What is compressed.
        problem: String,
    },

    /// A file with bytes that it does not account for, and that could hold a message or a record.
    #[error("{}", Failure::from(self))]
    ExtraBytes {
        /// The file's address.
        file: Location,
        /// What the bytes are, and what they could have been.
        problem: String,
    },

    /// A result of a release with known wrong answers, which the user has not said is checked.
    #[error("{}", Failure::from(self))]
    OldResult(Location),

    /// Files that do not make one array together, or a glob that cannot be used.
    #[error("{problem}\n  Name only files that belong together, by a glob or a list.")]
    FileSet {
        /// The file, or the glob, at which the problem was noticed.
        location: Location,
        /// The problem, which names the files.
        problem: String,
    },

    /// Two files whose steps may stand for the same period, which would then count twice.
    #[error(
        "{problem}\n  Name only the files of one series. If each of these steps is to count, pass \
         --time-overlaps allow."
    )]
    TimeOverlap {
        /// The second file's address.
        file: Location,
        /// The problem, which names both files.
        problem: String,
    },

    /// Metadata that is not what Zarr or the CF conventions prescribe.
    #[error("{}", Failure::from(self))]
    Malformed {
        /// The metadata object.
        object: Location,
        /// What is wrong with the metadata.
        problem: String,
    },

    /// An array that is stored in a way that cannot be read.
    #[error("{}", Failure::from(self))]
    Unsupported {
        /// The array's location.
        array: Location,
        /// The feature that is not supported.
        problem: String,
    },

    /// A source, or a part of one, that cannot be read for a reason with a remedy of its own.
    #[error("cannot read {location}: {problem}\n  {advice}")]
    Unusable {
        /// The source or the array.
        location: Location,
        /// What is wrong.
        problem: String,
        /// What to do, in whole sentences.
        advice: &'static str,
    },

    /// An input chunk that is not in the store.
    #[error("{}", Failure::from(self))]
    Absent(String),

    /// A chunk of a dimension's coordinate that is not in the store.
    #[error(
        "input chunk {0} is missing\n  \
         It holds a dimension's labels, which no fill value can stand for. Restore the chunk and \
         run the same command again. If zarr omitted it for holding only 0, write that coordinate \
         again with write_empty_chunks=True."
    )]
    AbsentLabels(Location),

    /// An integer that NetCDF stores where nothing was written, and that no attribute masks.
    #[error("{}", Failure::from(self))]
    DefaultFill {
        /// The chunk's address.
        chunk: String,
        /// The stored number.
        number: f64,
    },

    /// A chunk of a result's input that may hold such an integer, which its job took for data.
    #[error("{}", Failure::from(self))]
    MaybeDefaultFill(String),

    /// A value that only its variable's valid range would mask, in a request that does not say whether it should.
    #[error("{}", Failure::from(self))]
    OutOfRange {
        /// The chunk's name.
        chunk: String,
        /// The value, as it is shown.
        value: String,
        /// The range, as it is shown.
        range: String,
    },

    /// Stored bytes that do not decode to the chunk that the metadata describes.
    #[error(
        "input chunk {chunk} is truncated or corrupt: {problem}\n  \
         Restore the chunk and run the same command again."
    )]
    Corrupt {
        /// The chunk's address.
        chunk: String,
        /// The check that the stored bytes failed.
        problem: String,
    },

    /// An array whose type, chunks, codecs, packing or labels differ from those that the job was
    /// planned with.
    #[error(
        "the metadata or the labels of {0} have changed since the job was accepted\n  \
         Run the request again, to a new DEST, once the source is at rest."
    )]
    Redefined(Location),

    /// A set of files that takes longer to index than one subprocess may run.
    #[error(
        "only some of the files in {0} have been indexed so far\n  \
         Run the same command again, which goes on from there."
    )]
    PartlyIndexed(Location),

    /// The target of a reference, which is no longer in the version that the job was planned with.
    #[error(
        "{0} has changed since the job was accepted\n  \
         Run the same command again, once the source is at rest."
    )]
    Rewritten(Location),

    /// A part of a job's table of references in CLUSTER.
    #[error(
        "the job's table of references {0} is missing or damaged\n  \
         Run the same command again, which makes a new one."
    )]
    DamagedTable(Location),

    /// A file that an earlier stage of the job committed, and that is no longer as it was.
    #[error(
        "the intermediate result {file} has been changed since it was committed: {problem}\n  \
         If that file is there, remove it. The same command then computes it again."
    )]
    Intermediate {
        /// The file's address.
        file: Location,
        /// What is wrong with the file.
        problem: String,
    },
}

impl SourceError {
    pub(crate) fn file(file: Location, problem: impl Display) -> Error {
        Self::File { file, problem: problem.to_string() }.into()
    }

    pub(crate) fn file_set(location: &Location, problem: String) -> Error {
        Self::FileSet { location: location.clone(), problem }.into()
    }

    pub(crate) fn malformed(object: &Location, problem: impl Display) -> Error {
        Self::Malformed { object: object.clone(), problem: problem.to_string() }.into()
    }

    pub(crate) fn unsupported(array: Location, problem: impl Display) -> Error {
        Self::Unsupported { array, problem: problem.to_string() }.into()
    }

    pub(crate) fn unusable(
        location: Location,
        problem: impl Display,
        advice: &'static str,
    ) -> Error {
        Self::Unusable { location, problem: problem.to_string(), advice }.into()
    }

    pub(crate) fn corrupt(chunk: impl Display, problem: impl Display) -> Error {
        Self::Corrupt { chunk: chunk.to_string(), problem: problem.to_string() }.into()
    }
}

impl From<&Error> for Failure {
    fn from(error: &Error) -> Self {
        match error {
            Error::Storage(error) => error.into(),
            Error::Source(error) => error.into(),
            Error::Refused(error) => error.into(),
            Error::Expression(error) => error.into(),
            Error::Child(error) => (*error.failure).clone(),
            Error::Unpackable { array, problem } => {
                let text = format!("cannot store {array}: {problem}\n  Change its ");
                let advice = ": dtype, scale_factor, add_offset or _FillValue.";
                Self::new(FailureKind::Unrepresentable, message![text, Flag::Encoding, advice])
                    .about(array)
            }
            Error::Unencodable { array, cause } => {
                let text = format!("cannot encode a chunk of {array}: {cause}\n  Choose smaller ");
                let message = message![text, Flag::Chunks, ", or another ", Flag::Codec, "."];
                Self::new(FailureKind::Unrepresentable, message).about(array)
            }
        }
    }
}

fn old_result_refused(result: &Location) -> Failure {
    let text = format!(
        "{result} is a result of Gridshift 0.6.0 or older, which gave wrong answers to some requests\n  \
         Compute it again. If nothing in docs/wrong-answers.md applies to it, pass "
    );
    let message = message![text, Flag::OldResultChecked, "."];
    Failure::new(FailureKind::UnsupportedSource, message).about(result)
}

impl From<&SourceError> for Failure {
    fn from(error: &SourceError) -> Self {
        use FailureKind::{CorruptInput, MissingInput, SourceChanged, UnsupportedSource};
        let plain = |kind| Self::new(kind, error.to_string());
        match error {
            SourceError::UnknownFormat(location)
            | SourceError::UnknownField { object: location, .. }
            | SourceError::Compressed { file: location, .. }
            | SourceError::TimeOverlap { file: location, .. }
            | SourceError::Unusable { location, .. }
            | SourceError::FileSet { location, .. } => plain(UnsupportedSource).about(location),
            SourceError::File { file, .. } | SourceError::DamagedTable(file) => {
                plain(CorruptInput).about(file)
            }
            SourceError::PartlyIndexed(folder) => {
                plain(FailureKind::InsufficientResources).about(folder)
            }
            SourceError::AbsentLabels(chunk) => plain(MissingInput).about(chunk),
            SourceError::Corrupt { chunk, .. } => plain(CorruptInput).about(chunk),
            SourceError::Redefined(array) | SourceError::Rewritten(array) => {
                plain(SourceChanged).about(array)
            }
            SourceError::Intermediate { file, .. } => plain(FailureKind::DamagedResult).about(file),
            SourceError::ExtraBytes { file, problem } => {
                let text = format!(
                    "{file} may have lost steps: {problem}\n  \
                     Restore the file. If those bytes are only padding, pass "
                );
                let message = message![text, Flag::ExtraBytesPadding, "."];
                Self::new(UnsupportedSource, message).about(file)
            }
            SourceError::OldResult(result) => old_result_refused(result),
            SourceError::Malformed { object, problem } => {
                let text = format!(
                    "the metadata {object} is malformed: {problem}\n  \
                     Repair or restore it. If its array is not needed, name the others with "
                );
                Self::new(CorruptInput, message![text, Flag::Var, "."]).about(object)
            }
            SourceError::Unsupported { array, problem } => {
                let message = message![
                    format!(
                        "cannot read the array {array}: {problem}\n  Name other variables with "
                    ),
                    Flag::Var,
                    ", or store this one as integers or floats, compressed with zstd, blosc, gzip, \
                     zlib, lz4 or bz2.",
                ];
                Self::new(UnsupportedSource, message).about(array)
            }
            SourceError::DefaultFill { chunk, number } => {
                let message = message![
                    format!(
                        "input chunk {chunk} holds {number}, which NetCDF stores where no value was \
                         written, and its variable has no _FillValue\n  If such values are missing, \
                         give the variable that _FillValue, as with ncatted. If they are data, pass "
                    ),
                    Flag::AbsentChunksFill,
                    ".",
                ];
                Self::new(MissingInput, message).about(chunk)
            }
            SourceError::OutOfRange { chunk, value, range } => {
                let message = message![
                    format!(
                        "input chunk {chunk} holds {value}, which is outside the variable's valid \
                         range, {range}\n  netCDF4 masks by a valid range, and xarray does \
                         not. If the value is missing, pass "
                    ),
                    Flag::ValidRangeApply,
                    ".\n  If the range is outdated, as after a change of units, pass ",
                    Flag::ValidRangeIgnore,
                    ".\n  Either makes another request, which needs a new DEST or --overwrite.",
                ];
                Self::new(CorruptInput, message).about(chunk)
            }
            SourceError::MaybeDefaultFill(chunk) => {
                let message = message![
                    format!(
                        "input chunk {chunk} has no _FillValue, and DEST was computed with NetCDF's \
                         default fill value as data\n  Write to a new DEST, or pass "
                    ),
                    Flag::AbsentChunksFill,
                    " again.",
                ];
                Self::new(MissingInput, message).about(chunk)
            }
            SourceError::Absent(chunk) => {
                let message = message![
                    format!("input chunk {chunk} is missing\n  "),
                    "By default xarray and zarr omit chunks that hold only the fill value, and \
                     NetCDF omits those that were never written. If that is the cause, pass ",
                    Flag::AbsentChunksFill,
                    ".\n  Otherwise restore the chunk and run the same command again.",
                ];
                Self::new(MissingInput, message).about(chunk)
            }
        }
    }
}
