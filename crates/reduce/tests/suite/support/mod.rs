//! Random cases, a driver that runs one through an exchange, and the reference results.

pub(crate) mod case;
pub(crate) mod oracle;
pub(crate) mod run;
