//! `gridshift delete`, `share`, `find-input` and `consolidate-above`

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::Args;
use gridshift_formats::{GroupsAbove, ListingStep, Repository, metadata_format};
use gridshift_storage::{
    Deletion, Destination, Error, Location, OsStores, Reader, RecordBudget, StoreProvider,
    WebInputs,
};
use serde_json::json;

use super::listing;
use crate::{
    options::ClientArgs,
    output::{ExitState, Output, UsageError},
};

/// The most bytes of a result that a command holds at once, to compare their checksums.
const CHECKSUM_BUDGET_BYTES: u32 = 512 << 20;

#[derive(Args)]
pub struct DeleteCommand {
    /// The DEST of a `run`. Files in it that no job wrote are kept
    dest: Location,
    /// Have this cluster delete it, unless one of its jobs is using it [default: delete it with
    /// your own rights, and make any job that still writes it fail]
    #[arg(long)]
    cluster: Option<Location>,
    /// Also delete damaged files, and whatever another program has put in the place of the result's
    /// files. It also reopens a closed DEST
    #[arg(long, conflicts_with = "cluster")]
    force: bool,
    #[command(flatten)]
    client: ClientArgs,
}

impl DeleteCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let dest = &self.dest;
        if dest.as_path().is_some_and(std::path::Path::is_symlink) {
            bail!(UsageError(format!("{dest} is a symbolic link\n  Name the result itself.")));
        }
        let deleting = async || match &self.cluster {
            Some(cluster) => Ok(self.client.connect_for_job(cluster).await?.delete(dest).await?),
            None if self.force => {
                Ok(confined(dest).await?.delete_by_force(metadata_format()).await?)
            }
            None => delete(dest).await,
        };
        let goes_first =
            self.cluster.is_none() || dest.as_path().is_some() && self.client.token()?.is_some();
        let deletion =
            Box::pin(listing::after_unlisting((dest, ListingStep::Unlist), goes_first, deleting))
                .await?;
        let text = match deletion {
            Deletion { deleted: false, .. } => format!("there is no result at {dest}"),
            Deletion { other_files_kept: false, .. } => format!("deleted {dest}"),
            _ => format!("deleted the result in {dest}, and kept the other files there"),
        };
        output.answer(&deletion, text);
        if self.cluster.is_none() && dest.as_path().is_none() {
            let emptied = destination(dest)?;
            if let Err(closed @ Error::RequestsPending { .. }) = emptied.check_is_not_closed().await
            {
                output.note(closed);
            }
        }
        Ok(ExitState::Done)
    }
}

/// Deletes the result at `dest` with this process's rights, and follows no link inside it.
pub async fn delete(dest: &Location) -> Result<Deletion> {
    if let Some(repository) = Repository::of(&destination(dest)?) {
        repository.check_may_be_deleted().await?;
    }
    Ok(confined(dest).await?.delete(u64::MAX, metadata_format()).await?)
}

async fn confined(dest: &Location) -> Result<Destination> {
    destination(&OsStores.resolve_links(dest).await?.confined())
}

/// The DEST at `location`, as this process reaches it.
pub fn destination(location: &Location) -> Result<Destination> {
    Ok(OsStores.destination(location)?.copying_within(RecordBudget::new(CHECKSUM_BUDGET_BYTES)))
}

#[derive(Args)]
pub struct FindInputCommand {
    /// Results and NetCDF files
    places: Vec<Location>,
    /// A file with a JSON list of addresses on the web
    #[arg(long)]
    plan: PathBuf,
}

impl FindInputCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let addresses: Vec<String> = serde_json::from_slice(&std::fs::read(&self.plan)?)?;
        let mut inputs = WebInputs::of_another_reader();
        addresses.iter().flat_map(|address| address.parse()).for_each(|input| inputs.add(&input));
        let found = inputs.find_in(&OsStores, &self.places).await?;
        let index = self.places.iter().position(|place| Some(place) == found.as_ref());
        output.answer(&json!({ "index": index }), format!("{found:?}"));
        Ok(ExitState::Done)
    }
}

#[derive(Args)]
pub struct ConsolidateAboveCommand {
    dest: Location,
}

impl ConsolidateAboveCommand {
    pub async fn execute(self, output: Output) -> ExitState {
        let listing = async {
            let (above, dest) = (
                GroupsAbove::find(&OsStores, &self.dest).await?,
                OsStores.destination(&self.dest)?,
            );
            // Another edit unlists the group while it holds this lock.
            if above.needs(ListingStep::List).await? {
                Box::pin(dest.with_edit_lock(above.take(ListingStep::List))).await?;
            }
            Ok::<_, Error>(())
        };
        let warnings = Vec::from_iter(listing.await.err().map(|error| error.to_string()));
        output.answer(&json!({ "warnings": warnings }), warnings.join("\n"));
        ExitState::Done
    }
}

#[derive(Args)]
pub struct ShareCommand {
    /// A result of yours, on a file system
    dest: Location,
    /// Who may read it from now on: accounts, group:NAME, or everyone. With none, only you may
    #[arg(value_name = "READER")]
    readers: Vec<String>,
    /// The cluster that wrote it
    #[arg(long)]
    cluster: Location,
    #[command(flatten)]
    client: ClientArgs,
}

impl ShareCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let Self { dest, readers, cluster, client } = self;
        let find = |name: &String| {
            let bare = name.strip_prefix("group:").unwrap_or(name);
            let unknown = format!("this machine has no account or group named {bare}");
            Reader::named(name).ok_or(UsageError(unknown))
        };
        let found = readers.iter().map(find).collect::<Result<_, _>>()?;
        client.connect_for_query(&cluster).await?.share(&dest, found).await?;
        let names = if readers.is_empty() { "nobody else".to_owned() } else { readers.join(", ") };
        output.answer(&json!({ "readers": readers }), format!("{dest} is shared with {names}"));
        Ok(ExitState::Done)
    }
}
