//! What one job may read.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Error, Location, Result, StoreProvider, fs::links, provider::resolve_links_in};

/// The places that a job's user may read. Nodes act with the operator's rights, so every location
/// that comes from a user, or from a user's data, must pass [`Self::permit`] before it is opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadAccess {
    /// The operator's access, which includes that of anyone who runs nodes of their own.
    #[default]
    Anywhere,
    /// A token holder's access.
    Within {
        /// The folders that the operator has granted, with their links resolved.
        folders: Vec<Location>,
        /// CLUSTER, with its links resolved. It is closed even if a grant covers it.
        cluster: Location,
    },
    /// Anywhere, but in the way of a token's holder, who follows no link. What is planned and
    /// computed with this access is valid for such a user's job too.
    AnywhereConfined,
}

impl ReadAccess {
    /// `location` with the links resolved that this user may know of: those in a granted folder, or in
    /// one that all accounts can enter. Any other link is treated like a name that does not exist.
    pub async fn resolve_links(
        &self,
        stores: &dyn StoreProvider,
        location: &Location,
    ) -> Result<Location> {
        let (Self::Within { folders, .. }, Some(_)) = (self, location.as_path()) else {
            return stores.resolve_links(location).await;
        };
        let granted: Vec<_> =
            folders.iter().filter_map(Location::as_path).map(Path::to_owned).collect();
        let is_visible = move |folder: &Path| {
            granted.iter().any(|granted| folder.starts_with(granted)) || links::is_open(folder)
        };
        Box::pin(resolve_links_in(location, is_visible)).await
    }

    /// The location to open for `target`, if that may be read. It makes no request: a user's
    /// location is [confined](Location::confined), so links and redirects fail when it is read.
    pub fn permit(&self, target: &Location) -> Result<Location> {
        let (folders, cluster) = match self {
            Self::Anywhere => return Ok(target.clone()),
            Self::AnywhereConfined => return Ok(target.clone().confined()),
            Self::Within { folders, cluster } => (folders, cluster),
        };
        // Parsing refuses any `..` that was joined on.
        let target: Location = target.to_string().parse()?;
        if target.overlaps(cluster) || !folders.iter().any(|folder| target.is_within(folder)) {
            return Err(Error::NotAllowed(target));
        }
        Ok(target.confined())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_spelling_leads_outside_the_grants() {
        let at = |text: &str| text.parse::<Location>();
        let folders = ["/data", "https://example.org/open", "gs://anonymous@era", "s3://site"];
        let access = ReadAccess::Within {
            folders: folders.map(|folder| at(folder).unwrap()).into(),
            cluster: at("s3://site/cluster").unwrap(),
        };
        let permit = |text| access.permit(&at(text)?);
        for inside in
            ["/data/a", "HTTPS://Example.org:443/open/a", "gs://anonymous@era/a", "s3://site/a"]
        {
            assert!(permit(inside).unwrap().is_confined(), "{inside}");
        }
        for outside in [
            "/database",
            "gs://era/a",
            "s3://site",
            "s3://anonymous@site/cluster/identity.pem",
            "s3://site@example.net:9000/a",
            "s3://site#.example.net/a",
            "http://example.org/open/a",
            "https://example.org:8443/open/a",
            "https://example.org.example.net/open/a",
            "https://example.org@example.net/open/a",
            "https://example.net\\@example.org/open/a",
            "https://example.net#example.org/open/a",
            "https://example.org/open/../private",
            "https://example.org/open/%2e%2e/private",
            "https://example.org/open/%252e%252e/private",
            "https://example.org/open/..%2fprivate",
            "https://example.org/open/..%5cprivate",
            "https://example.org/open/..;/private",
        ] {
            assert!(permit(outside).is_err(), "{outside}");
        }
        assert!(access.permit(&at("/data").unwrap().join("../etc")).is_err());
    }
}
