//! Keeping the consolidated metadata of the groups above a DEST true (journals 3401, 3821).
//!
//! `xarray.open_zarr("archive.zarr", group="monthly")` reads the root's copies of that group's documents.
//!
//! ```text
//!   unlist the group ► replace or delete its files ► list it again
//! ```
//!
//! **Invariant.** A root has true copies of a group, or none. Whoever is killed in between leaves the group
//! unlisted, with a note in the root by which the next writer knows to list it. A root that never listed the
//! group is left alone, and so are the copies of all other groups.

mod copies;

use bytes::Bytes;
use gridshift_storage::{Destination, Error, Location, Result, StoreProvider, key_in};
use serde::{Deserialize, Serialize};

use self::copies::{Format, Listing};

/// A step that keeps the copies of a group true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListingStep {
    /// Comes before anything in the group is replaced or deleted.
    Unlist,
    /// Comes before files are added, which wrong copies would misdescribe.
    UnlistIfOutdated,
    /// Comes afterwards. A group that is gone, or half replaced, stays unlisted.
    List,
}

/// One group that holds DEST, at any depth.
struct Holder {
    root: Destination,
    format: Format,
    /// Where DEST lies in it.
    path: String,
}

/// The groups that hold a DEST.
pub struct GroupsAbove {
    dest: Destination,
    holders: Vec<Holder>,
    /// See [`Self::writing_within`].
    granted: Option<Location>,
}

impl GroupsAbove {
    /// The words by which a client knows that the nodes could not take a step, and that it may try itself.
    pub const STEP_FAILED: &str = "the consolidated metadata of";

    /// Finds the groups above `dest`, and parses no document. A folder that may not be read is taken for no group.
    pub async fn find(stores: &dyn StoreProvider, dest: &Location) -> Result<Self> {
        let mut found =
            Self { dest: stores.destination(dest)?, holders: Vec::new(), granted: None };
        if dest.is_repository() {
            return Ok(found);
        }
        found.add_along(stores, dest.clone()).await?;
        // DEST may be a link to a group, or a link in one.
        if !dest.is_confined()
            && let Some(resolved) = stores.resolve_links(dest).await.ok().filter(|own| own != dest)
        {
            found.add_along(stores, resolved).await?;
        }
        Ok(found)
    }

    /// Adds the groups in the path `below`, as it is spelled.
    async fn add_along(&mut self, stores: &dyn StoreProvider, mut below: Location) -> Result<()> {
        let mut path = String::new();
        while let Some((parent, name)) = below.split_name() {
            path = if path.is_empty() { name.into() } else { key_in(name, &path) };
            below = parent;
            let Ok(root) = stores.destination(&below) else { break };
            match Format::of(&root).await {
                Ok(Some(format)) => self.holders.push(Holder { root, format, path: path.clone() }),
                Err(error) if error.is_transient() => return Err(error),
                Ok(None) | Err(_) => break,
            }
        }
        Ok(())
    }

    /// For a user who cannot take the steps themselves: takes them in the groups that lie in the folder
    /// which they are `granted`, and fails for a group that cannot be read.
    #[must_use]
    pub fn writing_within(self, granted: Option<Location>) -> Self {
        Self { granted, ..self }
    }

    /// Whether DEST is a store of its own.
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    /// Whether `step` would change any group.
    pub async fn needs(&self, step: ListingStep) -> Result<bool> {
        for holder in &self.holders {
            if Box::pin(holder.needs(step, &self.dest)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes `step` in each group, and returns whether that has changed any. Nothing is written for a
    /// [confined](Location::is_confined) DEST, whose user may have no rights above it: there a step that is
    /// needed fails, unless the group is [granted](Self::writing_within).
    pub async fn take(&self, step: ListingStep) -> Result<bool> {
        let (mut has_changed, mut first_error) = (false, None);
        for holder in &self.holders {
            match Box::pin(holder.take(step, &self.dest, self.granted.as_ref())).await {
                Ok(is_changed) => has_changed |= is_changed,
                Err(error) if error.is_transient() => return Err(error),
                Err(error) => drop(first_error.get_or_insert(self.failure(step, holder, &error))),
            }
        }
        first_error.map_or(Ok(has_changed), Err)
    }

    fn failure(&self, step: ListingStep, holder: &Holder, cause: &Error) -> Error {
        let (copies, cause) =
            (format!("{} {}", Self::STEP_FAILED, holder.root.location()), cause.to_string());
        let cause = cause.lines().next().unwrap_or_default();
        let problem = if step == ListingStep::List {
            format!(
                "is not up to date in {copies}, which xarray reads ({cause})\n  Consolidate that again."
            )
        } else {
            format!(
                "is not changed, because {copies} would go on describing it as it was ({cause})\n  Run \
                 the same command as a user who may write there."
            )
        };
        Error::Occupied { dest: self.dest.location().clone(), problem }
    }
}

impl Holder {
    async fn needs(&self, step: ListingStep, dest: &Destination) -> Result<bool> {
        match self.root.document(self.format.key()).await {
            Ok(Some(document)) => Ok(self.revised(document, step, dest).await?.is_some()),
            Err(error) if error.is_transient() => Err(error),
            Ok(None) | Err(_) => Ok(false),
        }
    }

    async fn take(
        &self,
        step: ListingStep,
        dest: &Destination,
        granted: Option<&Location>,
    ) -> Result<bool> {
        if granted.is_some() {
            self.root.document(self.format.key()).await?;
        }
        if !self.needs(step, dest).await? {
            return Ok(false);
        }
        let is_granted = granted.is_some_and(|folder| self.root.location().is_within(folder));
        if dest.location().is_confined() && !is_granted {
            let problem = "is not written for the holder of a token".into();
            return Err(Error::Occupied { dest: self.root.location().clone(), problem });
        }
        let revised = |document| self.revised(document, step, dest);
        self.root.rewrite_document(self.format.key(), revised).await.map(|()| true)
    }

    /// The root's `document` after `step`, unless that changes nothing.
    async fn revised(
        &self,
        document: Bytes,
        step: ListingStep,
        dest: &Destination,
    ) -> Result<Option<Bytes>> {
        let listing = Listing::parse(self.format, &document, &self.path);
        let Some(mut listing) = listing.filter(Listing::concerns_group) else { return Ok(None) };
        let may_stay = step == ListingStep::List
            || step == ListingStep::UnlistIfOutdated && listing.has_group();
        let mut current = None;
        if may_stay && Format::of(dest).await?.is_some() && !dest.is_being_replaced().await? {
            current = Some(self.format.copy_group(&self.root, &self.path).await?);
        }
        let is_changed = match current {
            Some(current) if listing.has_copies(&current) => false,
            Some(current) if step == ListingStep::List => listing.list(current),
            _ => listing.unlist(),
        };
        Ok(is_changed.then(|| listing.into_document()))
    }
}
