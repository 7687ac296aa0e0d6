//! A request of a series, for other periods than those that it has selected (journals 4263, 4352).

use std::collections::BTreeSet;

use gridshift_grid::{Dataset, InvalidRequest};

use super::{graph::Graph, operators::bind_operators};
use crate::logical::{
    LogicalPlan,
    operator::{Operator, OperatorId, Selector},
};

/// The selections along one dimension that choose the periods of a plan's result. Those of a baseline are none.
pub struct PeriodSelections<'a> {
    plan: &'a LogicalPlan,
    /// Each with whether it comes last, and so changes no value.
    selections: Vec<(OperatorId, &'a Selector, bool)>,
}

impl<'a> PeriodSelections<'a> {
    /// Finds those of `plan` along `dim`.
    pub fn of(dataset: &Dataset, plan: &'a LogicalPlan, dim: &str) -> Result<Self, InvalidRequest> {
        let (graph, yielded) = bind_operators(Graph::new(dataset), plan)?;
        let has_dim =
            |id: &OperatorId| yielded[*id].iter().any(|array| array.axis(&graph, dim).is_some());
        let last: BTreeSet<_> = plan.write().outputs.iter().map(|output| output.input).collect();
        let (mut selections, mut open) = (Vec::new(), last.clone());
        while let Some(id) = open.pop_last() {
            open.extend(plan.operators()[id].inputs().into_iter().filter(has_dim));
            if let Operator::Select(select) = &plan.operators()[id]
                && select.dim == dim
            {
                selections.push((id, &select.by, last.contains(&id)));
            }
        }
        Ok(Self { plan, selections })
    }

    fn by_date(&self) -> impl Iterator<Item = (OperatorId, &Selector)> {
        self.selections.iter().filter_map(|&(id, by, is_last)| {
            (!is_last && matches!(by, Selector::Label(_) | Selector::Between(..)))
                .then_some((id, by))
        })
    }

    /// The dates that the plan selects before it computes.
    pub fn dates(&self) -> Vec<Selector> {
        self.by_date().map(|(_, by)| by.clone()).collect()
    }

    /// The plan with the [`dates`](Self::dates) of another, or with all dates if those do not fit it. A selection
    /// by position may be a lag's, and stays if it `keeps_positions`. It may also be a mask's.
    pub fn plan_with(
        &self,
        dates: &[Selector],
        keeps_positions: bool,
    ) -> Result<LogicalPlan, InvalidRequest> {
        let mut operators = self.plan.operators().to_vec();
        let mut set = |id: OperatorId, by: &Selector| {
            if let Operator::Select(select) = &mut operators[id] {
                select.by = by.clone();
            }
        };
        for &(id, by, is_last) in &self.selections {
            if is_last || !keeps_positions || !matches!(by, Selector::Indices(..)) {
                set(id, &Selector::Indices(None, None));
            }
        }
        if self.by_date().count() == dates.len() {
            self.by_date().zip(dates).for_each(|((id, _), by)| set(id, by));
        }
        LogicalPlan::new(operators)
    }
}
