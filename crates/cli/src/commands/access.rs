//! `gridshift token` and `allow`: who may use a cluster, and on which data. Both only change files
//! in CLUSTER, which the nodes read afresh.

use anyhow::{Result, bail};
use clap::{ArgGroup, Args, Subcommand};
use gridshift_cluster::{Client, Error, Policy, Tokens};
use gridshift_storage::Location;
use serde_json::json;

use crate::options::ClientArgs;
use crate::output::{
    ExitState, Output, UsageError,
    units::{count, table},
};

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Make a token for a user, and print it; only its hash is kept
    Create(TokenHolder),
    /// End all tokens of a user, within a second
    Revoke(TokenHolder),
    /// List the users who have tokens
    List {
        /// The cluster's folder
        cluster: Location,
    },
}

#[derive(Args)]
pub struct TokenHolder {
    /// The cluster's folder
    cluster: Location,
    /// The user's name, by which jobs are owned and the cluster is shared
    user: String,
}

impl TokenCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        match self {
            Self::Create(TokenHolder { cluster, user }) => {
                refuse_a_copy(&cluster).await?;
                let token = Tokens::of(&cluster)?.create(&user).await?.reveal();
                output.answer(&json!({ "user": user, "token": token }), &token);
                output.note(format_args!(
                    "{user} puts it in GRIDSHIFT_TOKEN, and needs somewhere to write:\n  \
                     gridshift allow {cluster} --user {user} --write FOLDER"
                ));
            }
            Self::Revoke(TokenHolder { cluster, user }) => {
                refuse_a_copy(&cluster).await?;
                let revoked = Tokens::of(&cluster)?.revoke(&user).await?;
                let text = format!("{} revoked", count(revoked as u64, "token"));
                output.answer(&json!({ "user": user, "revoked": revoked }), text);
            }
            Self::List { cluster } => {
                let users = Tokens::of(&cluster)?.list().await?;
                let rows = users.iter().map(|(user, &n)| [user.clone(), count(n as u64, "token")]);
                let text = format!("{}\n{}", count(users.len() as u64, "user"), table(rows));
                output.answer(&json!({ "users": users }), text);
            }
        }
        Ok(ExitState::Done)
    }
}

#[derive(Args)]
#[command(group(ArgGroup::new("personal").multiple(true)))]
#[expect(clippy::struct_excessive_bools, reason = "they are flags")]
pub struct AllowCommand {
    /// The cluster's folder. With no option, what is allowed is listed
    cluster: Location,
    /// Let every user read all that is under this folder; repeatable
    #[arg(long, value_name = "FOLDER")]
    read: Vec<Location>,
    /// Also say that the store allows reading all objects under --read or none, so that a cached answer
    /// needs no check of each object. The same --read without this takes it back
    #[arg(long, requires = "read", conflicts_with = "withdraw")]
    uniform_access: bool,
    /// Let one user write and read all that is under this folder; repeatable
    #[arg(long, value_name = "FOLDER", requires = "user", group = "personal")]
    write: Vec<Location>,
    /// Accept that other accounts can read this user's results, where the file system has no POSIX ACLs.
    /// Without this, a DEST there is refused
    #[arg(long, requires = "write", conflicts_with = "withdraw")]
    not_private: bool,
    /// Let one user run Python functions. That user can then read and change all that the nodes can,
    /// the cluster's keys and other users' data included
    #[arg(long, requires = "user", group = "personal")]
    functions: bool,
    /// Who may --write, or run --functions
    #[arg(long, value_name = "NAME", requires = "personal")]
    user: Option<String>,
    /// Take these back instead
    #[arg(long)]
    withdraw: bool,
    #[command(flatten)]
    client: ClientArgs,
}

impl AllowCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let policy = if self.functions || !(self.read.is_empty() && self.write.is_empty()) {
            refuse_a_copy(&self.cluster).await?;
            // Nodes of another version could not read the policy afterwards.
            match Client::connect(&self.cluster, None).await {
                Err(Error::NoCluster(_)) => {}
                client => client?.check_version().await?,
            }
            Policy::edit(&self.cluster, async |policy| self.change_all(policy).await).await?
        } else {
            Policy::load(&*self.cluster.open()?, &self.cluster).await?
        };
        let holder = match self.client.token()?.and_then(|token| token.parse().ok()) {
            Some(token) => Tokens::of(&self.cluster)?.user_of(&token).await.ok().flatten(),
            None => None,
        };
        let grants = json!({
            "read": policy.readable(), "write": policy.writable(),
            "not_private": policy.not_private(),
            "uniform_access": policy.uniform_archives().collect::<Vec<_>>(),
            "functions": policy.function_users(), "token_holder": holder,
        });
        output.answer(&grants, listing(&policy));
        Ok(ExitState::Done)
    }

    async fn change_all(&self, policy: &mut Policy) -> Result<()> {
        let reads = self.read.iter().map(|folder| (None, folder));
        let writes = self.write.iter().map(|folder| (self.user.as_deref(), folder));
        for (writer, folder) in reads.chain(writes) {
            self.change(policy, writer, folder).await?;
        }
        if let Some(user) = self.user.as_deref().filter(|_| self.functions)
            && !policy.allow_functions(user, !self.withdraw)?
            && self.withdraw
        {
            bail!(UsageError(format!("{user} has no grant for functions")));
        }
        Ok(())
    }

    async fn change(
        &self,
        policy: &mut Policy,
        writer: Option<&str>,
        folder: &Location,
    ) -> Result<()> {
        let withdrawn = match (self.withdraw, writer) {
            (false, None) => {
                policy.allow_read(folder).await?;
                return Ok(policy.set_uniform_access(folder, self.uniform_access).await?);
            }
            (false, Some(user)) => {
                return Ok(policy.allow_write(user, folder, !self.not_private).await?);
            }
            (true, None) => policy.withdraw_read(folder).await?,
            (true, Some(user)) => policy.withdraw_write(user, folder).await?,
        };
        if !withdrawn {
            let cluster = &self.cluster;
            bail!(UsageError(format!(
                "{folder} is not in the list; see `gridshift allow {cluster}`"
            )));
        }
        Ok(())
    }
}

/// Refuses the copy of a running cluster, whose nodes would not see the change. No other error may keep
/// access from being withdrawn.
async fn refuse_a_copy(cluster: &Location) -> Result<()> {
    let Ok(client) = Client::connect(cluster, None).await else { return Ok(()) };
    match Box::pin(client.refuse_a_copy()).await {
        Err(refusal @ Error::Refused(_)) => Err(refusal.into()),
        _ => Ok(()),
    }
}

fn listing(policy: &Policy) -> String {
    let row =
        |who: &str, what: &str, folder: &Location| [who.into(), what.into(), folder.to_string()];
    let reads = policy.readable().iter().map(|folder| {
        let is_uniform = policy.uniform_archives().any(|archive| archive == folder);
        row("every user", if is_uniform { "reads, with uniform access," } else { "reads" }, folder)
    });
    let write = |user: &String, folder: &Location| {
        let is_open = policy.not_private().get(user).is_some_and(|own| own.contains(folder));
        row(user, if is_open { "writes, not private," } else { "writes" }, folder)
    };
    let writes = policy
        .writable()
        .iter()
        .flat_map(|(user, folders)| folders.iter().map(move |folder| write(user, folder)));
    let functions = policy.function_users().iter();
    let functions =
        functions.map(|user| [user, "runs", "functions, with the nodes' rights"].map(String::from));
    format!(
        "Users with a token may read synthetic data.\n{}",
        table(reads.chain(writes).chain(functions))
    )
}
