//! What a plan needs to know of a source before it can be bound to it.

use gridshift_plan::LogicalPlan;

/// The part of a source's metadata that has to be readable. A fault elsewhere is not an error.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CatalogQuery {
    /// The variables. If empty, all of them.
    pub variables: Vec<String>,
    /// The dimensions whose dates must be decodable. `None` stands for all.
    pub dates: Option<Vec<String>>,
}

impl CatalogQuery {
    /// Asks for these variables, or for all if there are none, and needs no dates.
    pub fn of_variables(variables: &[&str]) -> Self {
        Self { variables: owned(variables), dates: Some(Vec::new()) }
    }

    pub(crate) fn needs_dates(&self, dim: &str) -> bool {
        self.dates.as_ref().is_none_or(|dims| dims.iter().any(|it| it == dim))
    }
}

impl From<&LogicalPlan> for CatalogQuery {
    fn from(plan: &LogicalPlan) -> Self {
        let variables = owned(&plan.variables().unwrap_or_default());
        Self { variables, dates: plan.labelled_dims().as_deref().map(owned) }
    }
}

fn owned(names: &[&str]) -> Vec<String> {
    names.iter().map(|&name| name.into()).collect()
}
