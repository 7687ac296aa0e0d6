//! What a user can do to DEST.
//!
//! A job is the production code, from the client to the node. The steps that the command line takes around a
//! job are repeated here, thinly, because no library offers them. Those for a DEST that is a group of a larger
//! store are left out.

use std::{error::Error, sync::Arc};

use gridshift_cluster::{JobState, Submission};
use gridshift_formats::{Repository, metadata_format};
use gridshift_grid::Period;
use gridshift_plan::{Codec, RequestFlags, ZarrFormat};
use gridshift_reduce::Reduction;
use gridshift_storage::{Destination, Error as StoreError, Location, StoreProvider, WriteMode};

use super::{
    Layout,
    dataset::{Archive, Edit},
    edits,
    process::{BUCKET, Process, SOURCE},
};
use crate::dest_reuse::store::LateStore;

/// What the user is told: success, or an error.
pub(super) type Outcome<T = ()> = Result<T, Box<dyn Error>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Command {
    Run(Archive),
    Update(Archive),
    Overwrite(Archive),
    Edit(Edit),
    Delete,
}

impl Command {
    /// The state in which the command finds the source.
    pub fn archive(self) -> Archive {
        match self {
            Self::Run(archive) | Self::Update(archive) | Self::Overwrite(archive) => archive,
            Self::Edit(_) | Self::Delete => Archive::Old,
        }
    }
}

/// The commands of one process.
pub(super) struct Caller {
    pub process: Arc<Process>,
    pub bucket: LateStore,
    pub layout: Layout,
}

impl Caller {
    pub async fn execute(&self, command: Command) -> Outcome {
        let dest = self.layout.dest();
        match command {
            Command::Run(_) => drop(self.job(&dest, WriteMode::Resume, command).await?),
            Command::Update(_) => drop(self.job(&dest, WriteMode::Update, command).await?),
            Command::Overwrite(_) if self.layout == Layout::Icechunk => {
                self.job(&dest, WriteMode::Recompute, command).await?;
            }
            Command::Overwrite(_) => Box::pin(self.overwrite(command)).await?,
            Command::Edit(edit) => {
                let (dest, store) = (self.open(&dest), (&self.bucket, self.layout));
                let is_applied = Box::pin(edits::edit(&dest, store, edit)).await?;
                is_applied.then_some(()).ok_or("the edit could not be applied")?;
            }
            Command::Delete => self.delete(&dest).await?,
        }
        Ok(())
    }

    pub fn open(&self, location: &Location) -> Destination {
        self.process.destination(location).expect("memory always opens")
    }

    /// Follows a job to its end, and returns its id.
    async fn job(&self, dest: &Location, mode: WriteMode, command: Command) -> Outcome<u64> {
        let flags = RequestFlags {
            reduce: vec![Reduction::of("mean")],
            by: Some(Period::Year.into()),
            codec: Some(Codec::None),
            zarr_format: if self.layout == Layout::Zarr2 { ZarrFormat::V2 } else { ZarrFormat::V3 },
            ..RequestFlags::default()
        };
        let submission = Submission {
            source: SOURCE.parse()?,
            dest: dest.clone(),
            request: flags.to_plan()?,
            mode,
            allows_loss: command == Command::Update(Archive::Old),
            user: None,
            sink: false,
            allows_feedback: true,
            reuse: false,
            trace: false,
            fill: false,
        };
        let client = self.process.client();
        let job = Box::pin(client.submit(submission)).await?.job;
        loop {
            let status = client.watch(job).await?;
            if status.state == JobState::Committed {
                return Ok(job.0);
            } else if status.state.has_ended() {
                return Err(status.error.unwrap_or_default().into());
            }
        }
    }

    /// The steps of `run --overwrite` in a bucket.
    async fn overwrite(&self, command: Command) -> Outcome {
        let (name, hidden) = (self.layout.dest_name(), self.layout.hidden_name());
        let (bucket, format): (Location, _) = (BUCKET.parse()?, metadata_format());
        let (old, staging) = (self.open(&self.layout.dest()), bucket.join(&hidden));
        let staged = self.open(&staging);
        let look_for_other_files =
            async || Outcome::Ok((old.objects().await?, old.own_keys(format).await?));
        self.process.check_writable(&staging).await?;
        old.check_can_revoke_uploads().await?;
        old.check_is_not_closed().await?;
        staged.check_is_not_closed().await?;
        look_for_other_files().await?;
        // What an earlier overwrite has left is resumed if it can be, and is otherwise deleted.
        let is_left = staged.is_claimed().await?;
        let job = match self.job(&staging, WriteMode::Resume, command).await {
            Err(_) if is_left => {
                self.delete(&staging).await?;
                self.job(&staging, WriteMode::Resume, command).await?
            }
            outcome => outcome?,
        };
        look_for_other_files().await?;
        let claim = staged.claim_of(job).await?.ok_or_else(|| staged.taken())?;
        Box::pin(self.open(&bucket).replace_result(name, &hidden, claim, format)).await?;
        // The command line only warns if this fails.
        staged.delete_if_claimed_by(claim, format).await.ok();
        Ok(())
    }

    pub async fn delete(&self, location: &Location) -> Outcome {
        let dest = self.open(&location.clone().confined());
        if let Some(repository) = Repository::of(&dest) {
            repository.check_may_be_deleted().await?;
        }
        match Box::pin(dest.delete(u64::MAX, metadata_format())).await {
            // This is the answer if only other programs' files are there.
            Ok(_) | Err(StoreError::NoResult { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether `gridshift verify` passes.
    pub async fn verify(&self) -> Outcome {
        let dest = self.open(&self.layout.dest());
        let mut report = Box::pin(dest.verify(true, metadata_format())).await?;
        if let Some(repository) = Repository::of(&dest) {
            Box::pin(repository.verify(&mut report, true)).await?;
        }
        report.is_complete().then_some(()).ok_or_else(|| report.to_string().into())
    }
}
