//! Replacing a file in CLUSTER only if nobody else has since it was read (journal 450).
//!
//! A bucket has a conditional write for that. A file system has none, and not all have locks:
//!
//! ```text
//!   create a draft ─► remove all other drafts ─► read the file ─► write the draft ─► rename it
//! ```
//!
//! Of two edits that overlap, the later removes the earlier's draft before it reads. So either it
//! reads what the earlier wrote, or the earlier's rename fails. A killed edit holds up nobody.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use gridshift_storage::{Location, put_record};
use object_store::{
    Error::{AlreadyExists, NotFound, Precondition},
    ObjectStoreExt, PutMode, UpdateVersion,
};
use tempfile::NamedTempFile;

use super::files::{self, FileKind};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// One attempt to replace a public file. The file must be read after this has begun.
pub(super) enum Edit {
    File { path: PathBuf, draft: NamedTempFile },
    Object { cluster: Location, name: &'static str, mode: PutMode },
}

impl Edit {
    pub async fn begin(cluster: &Location, name: &'static str) -> Result<Self> {
        if let Some(path) = cluster.as_path().map(|folder| folder.join(name)) {
            let draft = files::on_volume(&path, 0, move |path| only_draft(path, name)).await?;
            return Ok(Self::File { path, draft });
        }
        let mode = match cluster.open()?.head(&name.into()).await {
            Ok(meta) => PutMode::Update(UpdateVersion { e_tag: meta.e_tag, version: meta.version }),
            Err(NotFound { .. }) => PutMode::Create,
            Err(error) => return Err(error.into()),
        };
        Ok(Self::Object { cluster: cluster.clone(), name, mode })
    }

    /// Replaces the file with `text`, durably. Returns false, and changes nothing, if another edit
    /// has come between.
    pub async fn finish(self, text: String) -> Result<bool> {
        match self {
            Self::File { path, draft } => {
                let bytes = text.len();
                let publish =
                    move |path: &Path| files::publish(&draft, path, FileKind::Public, &text);
                match files::on_volume(&path, bytes, publish).await {
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
                    published => Ok(published.map(|()| true)?),
                }
            }
            Self::Object { cluster, name, mode } => {
                match put_record(&*cluster.open()?, &name.into(), text.into(), mode.into()).await {
                    Err(AlreadyExists { .. } | Precondition { .. }) => Ok(false),
                    put => Ok(put.map(|_| true)?),
                }
            }
        }
    }
}

/// Creates a draft of the file `name` at `path`, and removes all others.
fn only_draft(path: &Path, name: &str) -> io::Result<NamedTempFile> {
    let prefix = format!(".{name}-");
    let draft = files::draft_of(path, &prefix)?;
    for entry in path.with_file_name("").read_dir()? {
        let entry = entry?;
        let is_draft = entry.file_name().to_string_lossy().starts_with(&prefix);
        if is_draft && Some(&*entry.file_name()) != draft.path().file_name() {
            match std::fs::remove_file(entry.path()) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
    Ok(draft)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn of_two_edits_that_overlap_only_one_is_written() {
        let folder = tempfile::tempdir().unwrap();
        let cluster = folder.path().to_str().unwrap().parse().unwrap();
        let paused = Edit::begin(&cluster, "file").await.unwrap();
        let later = Edit::begin(&cluster, "file").await.unwrap();
        assert!(later.finish("later".into()).await.unwrap());
        assert!(!paused.finish("paused".into()).await.unwrap());
        assert_eq!(std::fs::read(folder.path().join("file")).unwrap(), b"later");
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }
}
