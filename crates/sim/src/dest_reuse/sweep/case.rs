//! What one run of the sweep consists of, and the text by which it is replayed.

use std::{fmt, str::FromStr};

use clap::ValueEnum;
use gridshift_storage::Location;

use super::{
    commands::Command,
    dataset::{Archive, Edit},
    process::BUCKET,
};
use crate::dest_reuse::StoreKind;

/// A way to change DEST.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Operation {
    /// A job of two sub-shuffles, into an empty DEST.
    FirstRun,
    /// An update that keeps one sub-shuffle, changes one, and adds one.
    Update,
    /// An append of one year.
    Append,
    /// A region write of two chunks.
    RegionWrite,
    /// An edit that adds a variable.
    AddVariable,
    /// An append to a store that has none of the engine's records.
    ForeignAppend,
    /// A region write in such a store.
    ForeignRegionWrite,
    /// An overwrite by a result of three sub-shuffles.
    Overwrite,
    /// A deletion.
    Delete,
}

impl Operation {
    pub(super) fn command(self) -> Command {
        match self {
            Self::FirstRun => Command::Run(Archive::Old),
            Self::Update => Command::Update(Archive::New),
            Self::Append | Self::ForeignAppend => Command::Edit(Edit::Append),
            Self::RegionWrite | Self::ForeignRegionWrite => Command::Edit(Edit::Region(10)),
            Self::AddVariable => Command::Edit(Edit::AddVariable),
            Self::Overwrite => Command::Overwrite(Archive::New),
            Self::Delete => Command::Delete,
        }
    }

    pub(super) fn is_on_foreign_store(self) -> bool {
        matches!(self, Self::ForeignAppend | Self::ForeignRegionWrite)
    }
}

/// How the result is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Layout {
    /// Plain Zarr of format 3.
    Zarr3,
    /// Plain Zarr of format 2, which has more documents, and withholds some of them.
    Zarr2,
    /// An Icechunk repository.
    Icechunk,
}

impl Layout {
    pub(super) fn dest_name(self) -> &'static str {
        if self == Self::Icechunk { "out.icechunk" } else { "out.zarr" }
    }

    pub(super) fn dest(self) -> Location {
        format!("{BUCKET}/{}", self.dest_name()).parse().expect("a URL")
    }

    /// The folder beside DEST in which the job of an overwrite writes.
    pub(super) fn hidden_name(self) -> String {
        format!(".{}.gridshift-new", self.dest_name())
    }

    pub(super) fn array_document(self) -> &'static str {
        if self == Self::Zarr2 { ".zarray" } else { "zarr.json" }
    }
}

/// The kind of bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum BucketKind {
    /// Amazon S3.
    S3,
    /// Azure Blob Storage.
    Azure,
    /// Google Cloud Storage.
    Gcs,
    /// An S3 server that ignores the condition of a delete.
    S3ByName,
}

impl From<BucketKind> for StoreKind {
    fn from(kind: BucketKind) -> Self {
        match kind {
            BucketKind::S3 => Self::S3,
            BucketKind::Azure => Self::Azure,
            BucketKind::Gcs => Self::Gcs,
            BucketKind::S3ByName => Self::S3DeletingByName,
        }
    }
}

/// What happens to one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(super) enum Fault {
    /// It never arrives. Its sender does all that it can without the answer, and is killed.
    KillBefore,
    /// It takes effect, and its sender is killed before it sends another.
    KillAfter,
    /// Like `KillBefore`, but it arrives after the next command has finished, and again after each later one.
    Delay,
    /// It takes effect, and its answer is lost. It arrives again after each later command.
    Repeat,
}

/// What the user does after the command that has met the fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub(super) enum Sequel {
    /// Gives the same command again.
    Again,
    /// Makes another change.
    Other,
    /// Deletes DEST, and writes a result there that shares some bytes with the earlier ones.
    Anew,
}

/// One operation in one kind of DEST.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subject {
    /// The operation whose requests meet the faults.
    pub operation: Operation,
    /// How the result is stored.
    pub layout: Layout,
    /// The kind of bucket.
    pub bucket: BucketKind,
}

impl Subject {
    /// Every operation in every kind of DEST.
    pub fn all() -> impl Iterator<Item = Self> {
        Layout::value_variants().iter().flat_map(|&layout| {
            BucketKind::value_variants().iter().flat_map(move |&bucket| {
                let operations = Operation::value_variants().iter();
                operations.map(move |&operation| Self { operation, layout, bucket })
            })
        })
    }

    /// The commands that follow the operation. The first must cope with whatever a fault has left, and the rest
    /// show that the result is as good as any.
    pub(super) fn commands_after(self, sequel: Sequel) -> Vec<Command> {
        use Archive::{New, Old};
        use Command::{Delete, Overwrite, Run, Update};
        let own = self.operation.command();
        let [edit, last_edit] = [11, 12].map(|value| Command::Edit(Edit::Region(value)));
        match (own, sequel) {
            // Only a result can be updated or deleted.
            (_, Sequel::Again) if self.operation.is_on_foreign_store() => vec![own, own, edit],
            (_, _) if self.operation.is_on_foreign_store() => vec![edit, own, last_edit],
            (Delete, Sequel::Again) => vec![Delete, Delete, Run(Old), Update(New), edit, Delete],
            (Delete | Overwrite(_), Sequel::Other) => vec![Overwrite(Old), Delete],
            (Delete | Run(_), Sequel::Anew) => vec![Delete, Run(New), Delete],
            (_, Sequel::Anew) => vec![Delete, Run(Old), Delete],
            (Run(_), Sequel::Again) => vec![own, own, Update(New), edit, Delete],
            (Run(_), Sequel::Other) => vec![Update(New), Delete],
            // Only an overwrite lets an edited result be updated again.
            (Command::Edit(_), Sequel::Again) => vec![own, own, edit, Delete],
            (Command::Edit(_), Sequel::Other) => vec![edit, Overwrite(Old), Update(New), Delete],
            (Update(_) | Overwrite(_), Sequel::Again) => vec![own, own, Update(Old), edit, Delete],
            (Update(_), Sequel::Other) => vec![edit, Delete],
        }
    }
}

/// A fault, and the number of the request that it strikes, counted from 1 as in a run without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Strike {
    pub fault: Fault,
    pub request: usize,
}

/// One run of the sweep. Its text is like `update/zarr3/s3/again/delay@57`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Case {
    pub(super) subject: Subject,
    pub(super) sequel: Sequel,
    /// The first strikes the operation. A second strikes a first try of the sequel's first command.
    pub(super) strikes: Vec<Strike>,
}

fn name_of(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operation, layout, bucket } = self;
        f.pad(&[name_of(operation), name_of(layout), name_of(bucket)].join("/"))
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.subject, name_of(&self.sequel))?;
        self.strikes
            .iter()
            .try_for_each(|own| write!(f, "/{}@{}", name_of(&own.fault), own.request))
    }
}

impl FromStr for Case {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let [operation, layout, bucket, sequel, strikes @ ..] =
            &text.split('/').collect::<Vec<_>>()[..]
        else {
            return Err("a case is OPERATION/LAYOUT/BUCKET/SEQUEL/FAULT@REQUEST".into());
        };
        let strike = |text: &&str| {
            let (fault, request) = text.split_once('@').ok_or("a fault is FAULT@REQUEST")?;
            let request = request.parse().map_err(|_| format!("{request} is no number"))?;
            Ok(Strike { fault: Fault::from_str(fault, false)?, request })
        };
        let subject = Subject {
            operation: Operation::from_str(operation, false)?,
            layout: Layout::from_str(layout, false)?,
            bucket: BucketKind::from_str(bucket, false)?,
        };
        let strikes = strikes.iter().map(strike).collect::<Result<_, String>>()?;
        Ok(Self { subject, sequel: Sequel::from_str(sequel, false)?, strikes })
    }
}
