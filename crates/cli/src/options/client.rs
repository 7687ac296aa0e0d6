//! How a command reaches a cluster.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, anyhow};
use clap::Args;
use gridshift_cluster::{Client, Token, Tokens};
use gridshift_storage::Location;

use crate::output::UsageError;

/// The default of `--patience` for commands that do not follow a job.
const DEFAULT_QUERY_TIMEOUT: Duration = Duration::from_secs(15);
/// The default of `--patience` for commands that follow a job.
const DEFAULT_JOB_TIMEOUT: Duration = Duration::from_mins(1);
/// The minimum timeout for one attempt, however short `--patience` is.
const MIN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
#[command(next_help_heading = "Reaching the cluster")]
pub struct ClientArgs {
    /// A file that holds your token. Without it the environment's `GRIDSHIFT_TOKEN` is used.
    /// Whoever started the cluster needs none
    // There is no `--token`: everybody on a machine can read its command lines.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// How long to keep trying when the cluster does not answer [default: 60s while following a
    /// job, otherwise 15s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    patience: Option<Duration>,
}

impl ClientArgs {
    /// Connects for one query. By default it retries for long enough to survive a coordinator
    /// failover.
    pub async fn connect_for_query(&self, cluster: &Location) -> Result<Client> {
        self.connect(cluster, DEFAULT_QUERY_TIMEOUT).await
    }

    /// Connects to follow a job. By default it retries for long enough to survive a restart of all
    /// nodes.
    pub async fn connect_for_job(&self, cluster: &Location) -> Result<Client> {
        self.connect(cluster, DEFAULT_JOB_TIMEOUT).await
    }

    /// Gives the `client` of local nodes the patience for following a job.
    pub fn for_local_job(&self, client: Client) -> Client {
        client.with_patience(self.patience_or(DEFAULT_JOB_TIMEOUT))
    }

    /// It refuses the operator a copy of a running cluster. A token's holder writes nothing there.
    async fn connect(&self, cluster: &Location, default_patience: Duration) -> Result<Client> {
        let (token, patience) = (self.token()?, self.patience_or(default_patience));
        let connecting = async {
            match Box::pin(self.connect_to_own(cluster, token.as_deref())).await {
                Some(client) => Ok(client),
                None => Client::connect(cluster, token).await,
            }
        };
        let client = within(patience, cluster, connecting).await??.with_patience(patience);
        if !client.has_token() {
            Box::pin(client.refuse_a_copy()).await?;
        }
        Ok(client)
    }

    /// The operator's client, if the environment's `token` is meant for another cluster: this one has
    /// never had any, and this account can read its keys.
    async fn connect_to_own(&self, cluster: &Location, token: Option<&str>) -> Option<Client> {
        token.filter(|_| self.token_file.is_none())?.parse::<Token>().ok()?;
        let client = Client::connect(cluster, None).await.ok()?;
        Tokens::of(cluster).ok()?.has_issued_none().await.ok()?.then_some(client)
    }

    /// The value of `--patience`, or `default` if it was not given.
    pub fn patience_or(&self, default: Duration) -> Duration {
        self.patience.unwrap_or(default)
    }

    /// Awaits `work` in the folder `cluster`, which may hang, for as long as `--patience` allows.
    pub async fn in_folder<T>(
        &self,
        cluster: &Location,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        within(self.patience_or(DEFAULT_QUERY_TIMEOUT), cluster, work).await?
    }

    pub fn token(&self) -> Result<Option<String>, UsageError> {
        let Some(path) = &self.token_file else {
            return Ok(std::env::var("GRIDSHIFT_TOKEN").ok().filter(|token| !token.is_empty()));
        };
        match std::fs::read_to_string(path) {
            Ok(text) => Ok(Some(text.trim().to_owned())),
            Err(error) => Err(UsageError(format!("cannot read {}: {error}", path.display()))),
        }
    }
}

async fn within<F: Future>(patience: Duration, cluster: &Location, work: F) -> Result<F::Output> {
    tokio::time::timeout(patience.max(MIN_TIMEOUT), work).await.map_err(|_| {
        anyhow!(
            "the folder {cluster} does not answer\n  Check its store, or give a longer --patience."
        )
    })
}
