//! Whether a location lies in one of some folders, by whatever name it is reached (journal 230).

use std::{
    collections::BTreeMap,
    ffi::OsString,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use crate::{BOOKKEEPING, Location, StoreProvider, remote::Service, web_aliases::end_of};

/// A name in a folder that is known by its device and inode, and so is the same through any mount.
type FolderEntry = (u64, u64, OsString);

/// Some folders and files, whose links are resolved. Every method may wait for a file system.
#[derive(Debug, Default)]
pub struct Places {
    /// By bucket, if any, and then by path.
    by_name: BTreeMap<Option<String>, BTreeMap<PathBuf, Location>>,
    by_entry: BTreeMap<FolderEntry, Location>,
    namesakes: BTreeMap<String, Vec<Location>>,
}

impl Places {
    /// The set of these `places`, which need not exist.
    pub fn new(places: &[Location]) -> Self {
        let mut set = Self::default();
        for place in places {
            let (bucket, path) = place.place();
            set.by_name.entry(bucket).or_default().insert(path.to_owned(), place.clone());
            set.by_entry.extend(place.as_path().and_then(entry_of).zip(Some(place.clone())));
            if let Some((_, name)) = place.split_name() {
                set.namesakes.entry(name.to_owned()).or_default().push(place.clone());
            }
        }
        set
    }

    /// The place that is `real`, or holds it. `real` must come from [`Location::real`].
    pub fn holding(&self, real: &Location) -> Option<&Location> {
        let by_entry = || {
            let mut ancestors = real.as_path()?.ancestors();
            ancestors.find_map(|ancestor| self.by_entry.get(&entry_of(ancestor)?))
        };
        let (bucket, path) = real.place();
        let in_store = self.by_name.get(&bucket)?;
        path.ancestors().find_map(|ancestor| in_store.get(ancestor)).or_else(by_entry)
    }

    /// The addresses at or above `input` that may be those of a place, each with that place. A web
    /// server may show any bucket or folder, and an Azure container has a short and a long name.
    /// Only [`is_same_result`] can tell.
    pub fn possible_aliases(&self, input: &Location) -> Vec<(Location, Location)> {
        let container = |at: &Location| {
            let (bucket, _) = at.in_bucket().filter(|_| at.is_in(Service::Azure))?;
            Some(bucket.container_and_account().0.to_owned())
        };
        let (is_web, own_container) = (input.is_in(Service::Web), container(input));
        let mut aliases = Vec::new();
        let mut next = (is_web || own_container.is_some()).then(|| input.clone());
        while let Some(alias) = next.take() {
            let Some((parent, name)) = alias.split_name() else { break };
            let namesakes = self.namesakes.get(name).into_iter().flatten();
            let reachable = namesakes.filter(|place| is_web || container(place) == own_container);
            aliases.extend(reachable.map(|place| (alias.clone(), place.clone())));
            next = Some(parent);
        }
        aliases
    }
}

/// Whether `alias` shows the result at `place`: a folder with its claim, or a file with its end, which
/// holds a checksum. A copy passes for the same, and what cannot be read does not.
pub async fn is_same_result(
    stores: &dyn StoreProvider,
    alias: &Location,
    place: &Location,
) -> bool {
    for key in [format!("{BOOKKEEPING}/claim.json"), String::new()] {
        if let Ok(Some(end)) = end_of(stores, &place.join(&key)).await {
            return end_of(stores, &alias.join(&key)).await.is_ok_and(|own| own == Some(end));
        }
    }
    false
}

impl Location {
    /// What a job reads if it opens this location. It may wait for a file system.
    #[must_use]
    pub fn real(self) -> Self {
        let followed = self.as_path().filter(|_| !self.is_confined());
        let real = followed.and_then(|path| path.canonicalize().ok()?.to_str()?.parse().ok());
        real.unwrap_or(self)
    }

    /// Like [`Self::real`]. Of an object that does not exist, it resolves the folders that do. This blocks.
    #[must_use]
    pub fn real_even_if_absent(self) -> Self {
        let is_absent = !self.is_confined() && self.as_path().is_some_and(|path| !path.exists());
        match self.split_name().filter(|_| is_absent) {
            Some((folder, last)) => folder.real_even_if_absent().join(last),
            None => self.real(),
        }
    }
}

fn entry_of(path: &Path) -> Option<FolderEntry> {
    let folder = path.parent()?.metadata().ok()?;
    Some((folder.dev(), folder.ino(), path.file_name()?.to_owned()))
}
