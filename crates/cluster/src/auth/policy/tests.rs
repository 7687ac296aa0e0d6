//! What users with a token may read and write.

use std::os::unix::fs::symlink;

use super::*;

/// All may read `data` and `s3://era/open`, and ada may write in `ada`.
struct Fixture(tempfile::TempDir);

impl Fixture {
    async fn new() -> Self {
        let fixture = Self(tempfile::tempdir().unwrap());
        for folder in ["data", "ada", "private"] {
            std::fs::create_dir(fixture.0.path().join(folder)).unwrap();
        }
        let allow = async |policy: &mut Policy| {
            policy.allow_read(&fixture.at("data")).await?;
            policy.allow_read(&fixture.at("s3://era/open")).await?;
            policy.allow_write("ada", &fixture.at("ada"), true).await
        };
        fixture.edit(allow).await;
        fixture
    }

    async fn edit(&self, change: impl AsyncFn(&mut Policy) -> Result<(), Error>) {
        Policy::edit(&self.at("service/cluster"), change).await.unwrap();
    }

    fn at(&self, name: &str) -> Location {
        let root: Location = self.0.path().to_str().unwrap().parse().unwrap();
        let text = if name.contains("://") { name.into() } else { root.join(name).to_string() };
        Location::from_typed(&text).unwrap()
    }

    fn link(&self, name: &str, target: &str) {
        symlink(self.0.path().join(target), self.0.path().join(name)).unwrap();
    }

    async fn policy(&self) -> Policy {
        let cluster = self.at("service/cluster");
        Policy::load(&cluster.open().unwrap(), &cluster).await.unwrap()
    }

    async fn ask(&self, user: &str, source: &str, dest: &str) -> Result<Permitted, Error> {
        let caller = if user == "operator" { Caller::Operator } else { Caller::User(user.into()) };
        self.policy().await.permit(&caller, &self.at(source), &self.at(dest), &OsStores).await
    }
}

#[tokio::test]
async fn a_user_gets_what_is_listed_resolved_and_confined() {
    let fixture = Fixture::new().await;
    fixture.link("shortcut", "data");
    for (source, real) in [
        ("shortcut/era.zarr", "data/era.zarr"),
        ("ada/earlier.zarr", "ada/earlier.zarr"),
        ("s3://era/open/t2m", "s3://era/open/t2m"),
        ("synth://?seed=1", "synth://?seed=1"),
    ] {
        let permitted = fixture.ask("ada", source, "ada/new/p90.zarr").await.unwrap();
        assert_eq!(permitted.source, fixture.at(real).confined());
        assert_eq!(permitted.dest, fixture.at("ada/new/p90.zarr").confined());
    }
}

#[tokio::test]
async fn no_spelling_leads_a_user_elsewhere() {
    let fixture = Fixture::new().await;
    fixture.link("ada/out", "private");
    for location in [
        "private/x",
        "ada/../private/x",
        "ada/out/x",
        "ada/out/../private",
        "adam",
        "database",
        "s3://era/opened",
        "s3://era.example.org/open",
        "gs://era/open",
        "https://era/open",
        "s3://era/open?endpoint=example.org",
    ] {
        for (source, dest) in [(location, "ada/p90"), ("data", location)] {
            let refusal = fixture.ask("ada", source, dest).await;
            assert!(matches!(refusal, Err(Error::Forbidden { .. })), "{source} to {dest}");
        }
    }
    assert!(fixture.ask("ada", "data", "data/p90").await.is_err());
    assert!(fixture.ask("bo", "data", "ada/p90").await.is_err());

    // To turn the granted folder itself into a link moves no grant.
    std::fs::remove_dir_all(fixture.0.path().join("ada")).unwrap();
    fixture.link("ada", "private");
    assert!(fixture.ask("ada", "data", "ada/p90").await.is_err());
}

#[tokio::test]
async fn nobody_writes_into_the_cluster_and_no_user_reads_it() {
    let fixture = Fixture::new().await;
    fixture.link("ada/in", "service/cluster");
    fixture.edit(async |policy| policy.allow_write("ada", &fixture.at(""), true).await).await;
    for location in ["service", "service/cluster", "service/cluster/tokens", "ada/in/x"] {
        for (user, source, dest) in [
            ("operator", "data", location),
            ("ada", "data", location),
            ("ada", location, "ada/p90"),
        ] {
            let refusal = fixture.ask(user, source, dest).await;
            assert!(matches!(refusal, Err(Error::InCluster(_))), "{user}: {source} to {dest}");
        }
    }
    let anywhere = fixture.ask("operator", "private/a", "s3://b/c").await.unwrap();
    assert_eq!(anywhere.source, fixture.at("private/a"));
}

#[tokio::test]
async fn a_withdrawn_grant_is_gone() {
    let fixture = Fixture::new().await;
    let withdraw = async |policy: &mut Policy| {
        assert!(policy.withdraw_read(&fixture.at("data")).await.unwrap());
        assert!(!policy.withdraw_write("bo", &fixture.at("ada")).await.unwrap());
        assert!(policy.withdraw_write("ada", &fixture.at("ada")).await.unwrap());
        Ok(())
    };
    fixture.edit(withdraw).await;
    let policy = fixture.policy().await;
    assert_eq!((policy.readable().len(), policy.writable().len()), (1, 0));
}
