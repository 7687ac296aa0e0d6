//! Looking up the versions of many objects in a bucket or on a web server.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStoreExt, path::Path as Key};

use super::{
    ObjectReader,
    bulk_stat::bulk_stat,
    download::{RemoteReader, version_of_tag},
};
use crate::{Result, Sha256, Version, WatchedRequest, watch, with_retries};

/// How many HEAD requests a small lookup has in flight.
const MIN_CONCURRENT_HEADS: usize = 64;
/// A larger lookup has one in flight for this many keys, whose reserved memory covers a connection.
const KEYS_PER_HEAD_IN_FLIGHT: usize = 32;

/// What a store has said of an object. Unlike a [`Version`], it is the same for all attempts.
#[derive(Clone)]
pub(crate) enum Described {
    /// The version does not depend on which objects count as recent.
    Settled(Version),
    /// The version depends on the object's time, and on the attempt that asks.
    Timed(Box<ObjectMeta>),
}

impl ObjectReader {
    /// The version of each of `keys`, from a lookup that other callers may share.
    pub(super) async fn look_up(
        &self,
        remote: &RemoteReader,
        keys: Vec<String>,
    ) -> Result<Vec<Version>> {
        let mut identity = Sha256::default();
        // The location also says with which credentials it is reached.
        for name in [&format!("{:?}", self.location)].into_iter().chain(&keys) {
            identity.update(&name.len().to_le_bytes());
            identity.update(name.as_bytes());
        }
        let describing = self.describe_all(remote, keys);
        let objects = remote.traffic.lookups.share(identity.finish(), describing).await?;
        let version = |object| match object {
            Described::Settled(version) => version,
            Described::Timed(object) => remote.version_of(&object),
        };
        Ok(objects.into_iter().map(version).collect())
    }

    /// Lists the objects, and asks one by one for those that a few listings do not show.
    async fn describe_all(
        &self,
        remote: &RemoteReader,
        keys: Vec<String>,
    ) -> Result<Vec<Described>> {
        let parsed: Vec<_> = keys.iter().map(|key| Key::parse(key).unwrap_or_default()).collect();
        let listed = bulk_stat(&*remote.store, &parsed, version_of_tag).await;
        let at_once = (keys.len() / KEYS_PER_HEAD_IN_FLIGHT).max(MIN_CONCURRENT_HEADS);
        let each = |(number, (key, listed)): (usize, (String, Option<Version>))| async move {
            Result::Ok(match listed {
                Some(version) => (number, Described::Settled(version)),
                None => (number, with_retries(|| self.describe(remote, &key)).await?),
            })
        };
        let mut all = vec![Described::Settled(Version::ABSENT); keys.len()];
        let each = stream::iter(keys.into_iter().zip(listed).enumerate()).map(each);
        let mut each = each.buffer_unordered(at_once);
        while let Some((number, object)) = each.try_next().await? {
            all[number] = object;
        }
        Ok(all)
    }

    async fn describe(&self, remote: &RemoteReader, key: &str) -> Result<Described> {
        let request = WatchedRequest::begin(self.address(key));
        let object = async { remote.store.head(&Key::parse(key)?).await }.await;
        let object = self.if_present(key, request.end_with(object))?;
        watch::pulse();
        let Some(object) = object else { return Ok(Described::Settled(Version::ABSENT)) };
        Ok(match version_of_tag(&object).filter(|_| self.location.can_list()) {
            Some(version) => Described::Settled(version),
            None => Described::Timed(object.into()),
        })
    }
}
