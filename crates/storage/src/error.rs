//! The errors of stores and of the commit protocol.

use std::io::{self, ErrorKind};

use gridshift_failure::{Failure, FailureKind};
use object_store::client::{HttpError, HttpErrorKind};

use crate::{
    Location,
    panics::Panic,
    remote::{NoCredentials, Unservable, UploadConflict, WrongRegion},
    retry::NoAnswer,
};

/// The result of an operation on a store.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of a store or of the commit protocol. Its message names the object and says what to
/// do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The text is not the address of a store.
    #[error("cannot use {location:?}: {problem}")]
    BadLocation {
        /// The text that was given as a location.
        location: String,
        /// Why the text is not a valid location.
        problem: String,
    },

    /// A source refers to data that the job's user may not read.
    #[error(
        "the source refers to {0}, which you may not read\n  \
         Ask the operator to run `gridshift allow CLUSTER --read FOLDER`."
    )]
    NotAllowed(Location),

    /// A user's job would read or replace a result that another user has not shared.
    #[error("{result} is a private result of {owner}\n  {advice}")]
    PrivateResult {
        /// The result's folder.
        result: Location,
        /// The user whose job began the result.
        owner: String,
        /// What would open the result to this user.
        advice: &'static str,
    },

    /// DEST holds something that a job must not write over.
    #[error(
        "{dest} {problem}{}",
        if problem.contains("\n  ") { "" } else { "\n  Choose another DEST." }
    )]
    Occupied {
        /// The result's location.
        dest: Location,
        /// What DEST already holds. A further line replaces the usual advice, which is to choose another.
        problem: String,
    },

    /// No job has claimed this DEST.
    #[error("{dest} holds no Gridshift result\n  Give the DEST of a `gridshift run`.")]
    NoResult {
        /// The result's location.
        dest: Location,
    },

    /// A deletion of the result is under way, or was interrupted.
    #[error("{dest} is partly deleted\n  Finish that with `gridshift delete`.")]
    PartlyDeleted {
        /// The result's location.
        dest: Location,
    },

    /// An update of the result has begun, and has not ended.
    #[error(
        "an update of {dest} is unfinished: {problem}\n  To finish it, run its request again with --update."
    )]
    UnfinishedUpdate {
        /// The result's location.
        dest: Location,
        /// What is known of the update.
        problem: String,
    },

    /// An append or a region write has committed, and could not be brought to its end.
    #[error(
        "the change of {dest} has begun, and is unfinished: {problem}\n  Make the same call again to finish it."
    )]
    UnfinishedEdit {
        /// The store's location.
        dest: Location,
        /// What has stopped the edit.
        problem: String,
    },

    /// An earlier deletion may still reach a bucket that deletes by name alone.
    #[error(
        "{dest} is closed: a process that deleted there has not finished, and its requests could \
         still harm a new result\n  \
         Wait for it, or choose another DEST. If it ended 15 minutes ago or more, the store refuses \
         its requests: run `gridshift delete --force {dest}`, and then this command again."
    )]
    RequestsPending {
        /// The result's location.
        dest: Location,
    },

    /// A job has found another file at one of its result's keys.
    #[error(
        "another program has written {object}, where the result needs to put a file\n  \
         That file is unchanged, and the result is not complete. Move the file away and run the same \
         command again, or choose another DEST."
    )]
    Collision {
        /// The other program's file.
        object: Location,
    },

    /// A result that is to be deleted or overwritten has another file at one of its keys.
    #[error(
        "no Gridshift job wrote {}: another program has changed that file of the result, or it is \
         damaged\n  The result is still there. Move the file away, or delete it with the result: \
         `gridshift delete --force {dest}`.",
        dest.join(key)
    )]
    Altered {
        /// The result's location.
        dest: Location,
        /// The file's key in the result.
        key: String,
    },

    /// DEST was written in a format that this version cannot verify or add to.
    #[error(
        "{dest} was written by another version of Gridshift: {difference}\n  \
         Write to a new DEST, or pass --overwrite. xarray can still open this one."
    )]
    OtherFormat {
        /// The result's location.
        dest: Location,
        /// How DEST's format version differs from this program's.
        difference: String,
    },

    /// The job has lost its right to commit.
    #[error("this job can commit nothing more to {dest}: {fence}")]
    Fenced {
        /// The result's location.
        dest: Location,
        /// What ended the job's right to commit.
        fence: Fence,
    },

    /// Something that was committed is no longer as it was written.
    #[error("{object} is damaged: {problem}\n  {}", advice_on_damage(.object, .problem))]
    DamagedResult {
        /// The damaged chunk or record.
        object: Location,
        /// How the object differs from what was written.
        problem: String,
    },

    /// The metadata or a coordinate of a result that is to be resumed is not as it was written.
    #[error(
        "{object} is damaged, or another program has changed it, as an append does\n  \
         To keep such a change, choose another DEST. To undo it, remove that file and run the same \
         command again, which writes it anew."
    )]
    DamagedMetadata {
        /// The damaged metadata document, or the damaged chunk of a coordinate.
        object: Location,
    },

    /// A coordinate of a result that is to be resumed differs from the source's.
    #[error(
        "the coordinate {object} has changed in the source since it was written\n  \
         Write to a new DEST, or pass --overwrite to compute it afresh."
    )]
    Relabelled {
        /// The coordinate's chunk in DEST.
        object: Location,
    },

    /// A result that has changed between the planning of its update and the commit.
    #[error(
        "{dest} has changed while its update was computed\n  \
         Nothing was replaced. Run the update again: it keeps what it has computed."
    )]
    BaseChanged {
        /// The result's location.
        dest: Location,
    },

    /// An object that was written to while it was read.
    #[error(
        "input chunk {0} changed while it was being read\n  \
         Wait until nothing writes to the source, and run the same command again."
    )]
    Changing(Location),

    /// Gridshift or one of its libraries panicked on a job's data.
    #[error(
        "internal error while {doing} ({panic})\n  \
         Check that the data is valid, and report this as a bug in Gridshift."
    )]
    Panicked {
        /// What was being done, and to which object.
        doing: String,
        /// The panic's message.
        panic: Panic,
    },

    /// The store rejected a request, or did not answer.
    #[error("cannot {action} {object}: {cause}\n  {}", advice(cause))]
    Store {
        /// A verb: "read", "write", "list".
        action: &'static str,
        /// The object's full address.
        object: String,
        /// The store's own error.
        cause: Box<object_store::Error>,
    },
}

impl Error {
    /// The store failed to `action` (a verb) `object`.
    pub fn store(
        action: &'static str,
        object: impl std::fmt::Display,
        cause: object_store::Error,
    ) -> Self {
        Self::Store { action, object: object.to_string(), cause: Box::new(cause) }
    }

    /// The refusal of a DEST or CLUSTER that lies inside `outer`.
    pub fn inside(location: &Location, outer: impl std::fmt::Display) -> Self {
        let problem = format!("it lies inside {outer}\n  Choose a place outside that.");
        Self::BadLocation { location: location.to_string(), problem }
    }

    /// Whether the request itself is at fault, and nothing was written.
    pub fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::BadLocation { .. }
                | Self::NotAllowed(_)
                | Self::PrivateResult { .. }
                | Self::Occupied { .. }
                | Self::PartlyDeleted { .. }
                | Self::UnfinishedUpdate { .. }
                | Self::RequestsPending { .. }
                | Self::Altered { .. }
                | Self::NoResult { .. }
                | Self::OtherFormat { .. }
        )
    }

    /// Whether the store rejected this node's credentials or its clock. Another node may succeed.
    pub fn is_denial(&self) -> bool {
        use object_store::Error::{PermissionDenied, Unauthenticated};
        matches!(self, Self::Store { cause, .. }
            if matches!(**cause, PermissionDenied { .. } | Unauthenticated { .. }) || is_expired(cause))
    }

    /// Whether an upload has met a conflict, and may succeed if it is made anew.
    pub(crate) fn needs_new_upload(&self) -> bool {
        matches!(self, Self::Store { cause, .. } if needs_new_upload(cause))
    }

    /// Whether a volume or a quota is full.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Store { cause, .. } if is_full(cause))
    }

    /// Whether the same call may succeed later, or on another node, without anyone's help.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Store { cause, .. } if StoreErrorKind::of(cause) == StoreErrorKind::Transient)
            || matches!(self, Self::Changing(_))
    }
}

/// The damage of a file that was there a moment ago.
pub(crate) const CHANGED_UNDER_JOB: &str = "it was changed or removed while a job ran";

/// What to do about the damaged `object`. Deleting a repository would lose its history, and a run mends its chunks.
fn advice_on_damage(object: &Location, problem: &str) -> &'static str {
    if problem == CHANGED_UNDER_JOB {
        return "Another command may have deleted or replaced the result. Run the same command again.";
    }
    let folder = object.split_name().map(|(folder, _)| folder);
    match folder.as_ref().and_then(Location::split_name) {
        Some((dest, "chunks" | "manifests")) if dest.is_repository() => {
            "Restore it, or run the result's request with --update, which computes what is lost, or with \
             --overwrite. Both keep the repository's history."
        }
        _ => {
            "Restore it, or remove the whole result (`gridshift delete --force`) and run the same command again. \
             But if another program has changed the result on purpose, keep it, and choose another DEST."
        }
    }
}

impl From<&Error> for Failure {
    fn from(error: &Error) -> Self {
        let (kind, object): (_, &dyn std::fmt::Display) = match error {
            Error::BadLocation { location, .. } => (FailureKind::InvalidRequest, location),
            Error::NotAllowed(target) | Error::PrivateResult { result: target, .. } => {
                (FailureKind::AccessDenied, target)
            }
            Error::NoResult { dest } => (FailureKind::InvalidRequest, dest),
            Error::Occupied { dest, .. }
            | Error::PartlyDeleted { dest }
            | Error::UnfinishedUpdate { dest, .. }
            | Error::UnfinishedEdit { dest, .. }
            | Error::RequestsPending { dest, .. }
            | Error::Altered { dest, .. }
            | Error::Collision { object: dest }
            | Error::Fenced { dest, .. } => (FailureKind::DestConflict, dest),
            Error::OtherFormat { dest, .. } => (FailureKind::Incompatible, dest),
            Error::DamagedResult { object, .. } | Error::DamagedMetadata { object } => {
                (FailureKind::DamagedResult, object)
            }
            Error::Relabelled { object }
            | Error::BaseChanged { dest: object }
            | Error::Changing(object) => (FailureKind::SourceChanged, object),
            Error::Panicked { .. } => return Self::new(FailureKind::Internal, error.to_string()),
            Error::Store { object, cause, .. } => match StoreErrorKind::of(cause) {
                StoreErrorKind::Forbidden => (FailureKind::AccessDenied, object),
                _ => (FailureKind::StoreFailed, object),
            },
        };
        Self::new(kind, error.to_string()).about(object)
    }
}

/// Why a job has been fenced off, and can commit nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fence {
    /// The job's generation has been closed, because the job ended or was cancelled.
    #[error("it has ended\n  What it committed is safe. Run the same command again to resume.")]
    Closed,
    /// A later job has taken the next generation of the same DEST.
    #[error("a newer job with the same request has taken over\n  Wait for that job.")]
    Superseded,
    /// Another job's update has replaced the revision that the job writes, or began from.
    #[error("another job has updated the result meanwhile\n  Run the same command again.")]
    Updated,
    /// The job's claim is gone, because DEST was deleted.
    #[error("the result was removed while the job ran\n  Run the same command again.")]
    Wiped,
}

/// The kinds of store error that call for different advice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StoreErrorKind {
    Full,
    Forbidden,
    BadPath,
    NotAFolder,
    Unsupported,
    Transient,
}

impl StoreErrorKind {
    pub(crate) fn of(error: &object_store::Error) -> Self {
        use object_store::Error as E;
        if let Some(missing) = cause_of::<NoCredentials>(error) {
            return if missing.is_transient { Self::Transient } else { Self::Forbidden };
        }
        match error {
            E::PermissionDenied { .. } | E::Unauthenticated { .. } => Self::Forbidden,
            _ if is_expired(error) || has_code(error, &["InvalidToken"]) => Self::Forbidden,
            E::NotFound { .. } | E::InvalidPath { .. } => Self::BadPath,
            E::NotSupported { .. } | E::NotImplemented { .. } => Self::Unsupported,
            _ if cause_of::<Unservable>(error).is_some() => Self::Unsupported,
            _ if cause_of::<WrongRegion>(error).is_some() => Self::BadPath,
            // `object_store` gives a failed listing no error variant of its own.
            E::Generic { source, .. }
                if has_code(source, &["NoSuchBucket", "ContainerNotFound"]) =>
            {
                Self::BadPath
            }
            E::Generic { source, .. } if source.to_string().contains("status code: 403") => {
                Self::Forbidden
            }
            _ => match io_kind(error) {
                Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => Self::Full,
                Some(ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => {
                    Self::Forbidden
                }
                Some(ErrorKind::NotADirectory) => Self::NotAFolder,
                Some(ErrorKind::IsADirectory | ErrorKind::InvalidFilename) => Self::BadPath,
                _ => Self::Transient,
            },
        }
    }

    fn advice(self) -> &'static str {
        match self {
            Self::Full => {
                "Free some space there or raise the quota, and run the same command again."
            }
            Self::Forbidden => {
                "Check the permissions and credentials, and that the store is not read-only."
            }
            Self::BadPath | Self::NotAFolder => {
                "Check that the path is right, and that its folder or bucket exists."
            }
            Self::Unsupported => {
                "See what each kind of store can do, under Locations in the reference."
            }
            Self::Transient => {
                "Check that the store can be reached, and run the same command again."
            }
        }
    }
}

/// What to do about `error`. Without other credentials a client asks the machine's metadata service
/// for a token, which outside a cloud does not answer.
fn advice(error: &object_store::Error) -> &'static str {
    if ["token request", "/latest/api/token"].iter().any(|text| error.to_string().contains(text)) {
        return "No credentials could be had. For a public bucket, put anonymous@ before its name.";
    }
    if cause_of::<NoCredentials>(error).is_some_and(|missing| !missing.is_transient) {
        return "Check that `aws sts get-caller-identity` works there; single sign-on needs `aws sso \
                login`. For a public bucket, put anonymous@ before its name.";
    }
    if is_expired(error) {
        return "The credentials have expired (ExpiredToken). Renew them, and run the same command \
                again. Nodes need a restart only if they have them in environment variables.";
    }
    StoreErrorKind::of(error).advice()
}

/// The codes with which S3 says that a session token has expired. It sends them with status 400, and not 403.
pub(crate) const EXPIRED_CODES: [&str; 2] = ["ExpiredToken", "TokenRefreshRequired"];

fn is_expired(error: &object_store::Error) -> bool {
    has_code(error, &EXPIRED_CODES)
}

/// Whether `error` is an [`UploadConflict`].
pub(crate) fn needs_new_upload(error: &object_store::Error) -> bool {
    cause_of::<UploadConflict>(error).is_some()
}

/// Whether a request, or the body of its answer, has timed out.
pub(crate) fn is_timeout(error: &object_store::Error) -> bool {
    cause_of::<NoAnswer>(error).is_some()
        || cause_of::<HttpError>(error).is_some_and(|error| error.kind() == HttpErrorKind::Timeout)
}

/// Whether a store's response has one of these error `codes`.
fn has_code(error: &impl ToString, codes: &[&str]) -> bool {
    codes.iter().any(|code| error.to_string().contains(&format!("<Code>{code}<")))
}

/// Whether a bucket has used up its quota or its disks. S3 has no code for that, so these are the
/// words of the servers that have quotas (journal 418), and of HTTP's status 507.
pub fn is_bucket_full(error: &object_store::Error) -> bool {
    let text = error.to_string();
    ["QuotaExceeded", "StorageFull", "Insufficient Storage"].iter().any(|word| text.contains(word))
}

/// Whether a write failed because its volume or its quota is full.
pub(crate) fn is_full(error: &object_store::Error) -> bool {
    StoreErrorKind::of(error) == StoreErrorKind::Full
}

/// The operating system's error at the bottom of `error`, if there is one.
pub(crate) fn io_kind(error: &(dyn std::error::Error + 'static)) -> Option<ErrorKind> {
    cause_of::<io::Error>(error).map(io::Error::kind)
}

fn cause_of<'a, T: std::error::Error + 'static>(
    error: &'a (dyn std::error::Error + 'static),
) -> Option<&'a T> {
    std::iter::successors(Some(error), |error| error.source())
        .find_map(|error| error.downcast_ref())
}
