//! The checkers of the promises: some watch DEST during a run, and others judge a finished run.

pub(crate) mod auditor;
pub(crate) mod deadline;
pub(crate) mod excuses;
pub(crate) mod false_alarms;
pub(crate) mod history;
pub(crate) mod lasting;
pub(crate) mod net_progress;
pub(crate) mod oracle;
