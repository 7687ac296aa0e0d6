//! A call of a registered reduction, and its form as text.

use std::{collections::BTreeMap, fmt, str::FromStr, sync::Arc};

use gridshift_failure::Flag;
use gridshift_grid::{InvalidRequest, NumericLabels, Region};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use super::{
    Algorithm, ParameterKind, ParameterValue, ReductionSpec, StatisticKey,
    functions::quantile::NEIGHBOURS,
};
use crate::{
    aggregate::{Accumulator, AccumulatorArgs},
    values::decode::ValueDecoder,
};

/// The most numbers in one parameter, such as the levels of a quantile.
const MAX_LISTED_NUMBERS: usize = 10_001;

/// A reduction with a valid value for each of its parameters. No other kind can be made.
///
/// As text it is `NAME[:VALUE][:PARAMETER=VALUE]...`, without the parameters that have their
/// defaults.
///
/// ```
/// use gridshift_reduce::Reduction;
///
/// let p90: Reduction = "quantile:0.9:method=hazen".parse()?;
/// assert_eq!(p90.cell_method(), "point (comment: quantile, hazen method)");
/// assert_eq!(p90.with("method", "linear")?.to_string(), "quantile:0.9");
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Reduction {
    spec: &'static ReductionSpec,
    /// One value for each of the parameters of `spec`, in their order.
    values: Vec<ParameterValue>,
    /// The reduced axis and its labels, once the planner has bound a reduction that gives one.
    labels: Option<(usize, NumericLabels)>,
    /// The most elements in a group, once the planner has bound a reduction that measures runs.
    longest_group: u64,
    /// For such a reduction, the positions before which time steps are missing, ascending.
    gaps: Arc<[u64]>,
    /// How many groups each cell has, if a further input has the number of each element's group.
    groups: Option<u64>,
}

impl Reduction {
    /// A new accumulator for so many `cells`, if this reduction is a partial aggregate.
    pub(crate) fn accumulator(
        &self,
        decoder: &ValueDecoder,
        cells: usize,
    ) -> Option<Box<dyn Accumulator>> {
        let Algorithm::PartialAggregate(new) = self.spec().algorithm else { return None };
        let (range, is_wide_integer) = (decoder.range(), decoder.is_wide_integer());
        Some(new(&AccumulatorArgs { reduction: self, cells, range, is_wide_integer }))
    }

    /// The reduction `name`, with these parameters and the defaults of the others. Values are
    /// checked in the form in which they print, so they may be text or [`ParameterValue`]s.
    pub fn new(
        name: &str,
        parameters: impl IntoIterator<Item = (impl AsRef<str>, impl fmt::Display)>,
    ) -> Result<Self, InvalidRequest> {
        Self::of_spec(ReductionSpec::find(name)?, parameters)
    }

    pub(super) fn of_spec(
        spec: &'static ReductionSpec,
        parameters: impl IntoIterator<Item = (impl AsRef<str>, impl fmt::Display)>,
    ) -> Result<Self, InvalidRequest> {
        let name = spec.name;
        let mut given = BTreeMap::new();
        for (key, value) in parameters {
            let parameter = spec.parameter(key.as_ref()).ok_or_else(|| {
                let known = spec.parameters.iter().map(|parameter| parameter.name);
                InvalidRequest::unknown(&format!("parameter of {name}"), key.as_ref(), known)
            })?;
            let text = value.to_string();
            if text.split(',').count() > MAX_LISTED_NUMBERS {
                let problem = format!("{name} takes at most {MAX_LISTED_NUMBERS} numbers");
                return Err(InvalidRequest::Plan(problem));
            }
            given.insert(parameter.name, text);
        }
        let values = spec.parameters.iter().map(|parameter| {
            let text = given.get(parameter.name).map(String::as_str).or(parameter.default);
            let value = text.and_then(|text| parameter.parse(text));
            value.ok_or_else(|| parameter.refusal(name, text))
        });
        Ok(Reduction {
            spec,
            values: values.collect::<Result<_, _>>()?,
            labels: None,
            longest_group: 0,
            gaps: Arc::default(),
            groups: None,
        })
    }

    /// The reduction that `text` spells, for tests and benchmarks. Panics if there is none.
    pub fn of(text: &str) -> Self {
        text.parse().expect("the text spells a reduction")
    }

    /// These quantiles by the default method, for tests and benchmarks. Panics if one is invalid.
    pub fn quantile(levels: impl Into<Vec<f64>>) -> Self {
        Self::of(&format!("quantile:{}", ParameterValue::Numbers(levels.into())))
    }

    /// A call of `spec` with the example of each of its parameters.
    pub fn example(spec: &'static ReductionSpec) -> Self {
        let examples = spec.parameters.iter().map(|parameter| (parameter.name, parameter.example));
        Self::of_spec(spec, examples).expect("examples are valid")
    }

    /// The same reduction with another value for one parameter.
    pub fn with(&self, parameter: &str, value: impl fmt::Display) -> Result<Self, InvalidRequest> {
        let present = self.parameters().map(|(name, value)| (name, value.to_string()));
        let changed = Self::of_spec(self.spec, present.chain([(parameter, value.to_string())]))?;
        Ok(Reduction { values: changed.values, ..self.clone() })
    }

    /// The reduction's declaration.
    pub fn spec(&self) -> &'static ReductionSpec {
        self.spec
    }

    /// The reduction's name, without parameters.
    pub fn name(&self) -> &'static str {
        self.spec.name
    }

    /// The name and the value of each parameter, with those that have their defaults.
    pub fn parameters(&self) -> impl Iterator<Item = (&str, &ParameterValue)> {
        self.spec.parameters.iter().map(|parameter| parameter.name).zip(&self.values)
    }

    /// The name and the value of each parameter that differs from its default.
    pub fn given_parameters(&self) -> impl Iterator<Item = (&str, &ParameterValue)> {
        let all = self.spec.parameters.iter().zip(&self.values);
        all.filter(|(parameter, value)| {
            parameter.default.and_then(|text| parameter.parse(text)).as_ref() != Some(value)
        })
        .map(|(parameter, value)| (parameter.name, value))
    }

    /// The value of a parameter, if the reduction takes it.
    pub fn parameter(&self, name: &str) -> Option<&ParameterValue> {
        self.parameters().find(|(known, _)| *known == name).map(|(_, value)| value)
    }

    /// The value of a parameter as a `T`, such as `u64` or `f64`. Panics unless it is declared so.
    pub fn get<T: FromStr>(&self, name: &str) -> T {
        let value = self.parameter(name).and_then(|value| value.to_string().parse().ok());
        value.expect("the parameter is declared with this type")
    }

    /// Whether its result is one of the values: an extreme, or a quantile that does not interpolate.
    pub fn picks_a_value(&self) -> bool {
        let picks = ["lower", "higher", "nearest", "inverted_cdf", "closest_observation"];
        let method = self.parameter("method").map(ToString::to_string).unwrap_or_default();
        self.spec.result == crate::ResultType::InputValue || picks.contains(&&*method)
    }

    /// The quantiles that it was asked for. Its result has a layer for each, and they are its
    /// `quantile` coordinate.
    pub fn quantile_levels(&self) -> Option<&[f64]> {
        match (self.spec.required_parameter()?.kind, self.values.first()?) {
            (ParameterKind::Fractions, ParameterValue::Numbers(levels)) => {
                (self.spec.is_order_statistic() && !self.is_neighbours()).then_some(levels)
            }
            _ => None,
        }
    }

    /// Whether the reduction keeps the order statistics around a quantile, in place of the quantile.
    pub(super) fn is_neighbours(&self) -> bool {
        self.name() == NEIGHBOURS.name
    }

    /// The number of values that its result has for each cell.
    pub fn layers(&self) -> u64 {
        if let Some(groups) = self.groups {
            return groups;
        }
        if self.spec.has_terms() {
            return self.get("terms");
        }
        let others = if self.is_neighbours() { crate::quantile::Neighbours::LAYERS } else { 1 };
        self.quantile_levels().map_or(others, <[f64]>::len) as u64
    }

    /// The key of each statistic of its result, in the order of their layers.
    pub fn statistic_keys(&self) -> impl Iterator<Item = StatisticKey> {
        let levels = self.quantile_levels();
        (0..levels.map_or(1, <[f64]>::len)).map(move |layer| {
            let mut single = self.clone();
            if let Some(levels) = levels {
                single.values[0] = ParameterValue::Numbers(vec![levels[layer]]);
            }
            StatisticKey(single)
        })
    }

    /// The reduction's entry in the result's CF `cell_methods`.
    pub fn cell_method(&self) -> String {
        self.parameters().fold(self.spec.cell_method.into(), |text: String, (name, value)| {
            text.replace(&format!("{{{name}}}"), &value.to_string())
        })
    }

    /// Binds a reduction whose result is a [coordinate](super::ResultType::Coordinate) to the
    /// `labels` of the reduced `axis`.
    #[must_use]
    pub fn with_labels(self, axis: usize, labels: NumericLabels) -> Self {
        Reduction { labels: Some((axis, labels)), ..self }
    }

    /// Binds a reduction that measures runs to groups of at most `len` consecutive elements.
    #[must_use]
    pub fn with_longest_group(self, len: u64) -> Self {
        Reduction { longest_group: len, ..self }
    }

    /// Binds a reduction that measures runs to the ascending positions at which they start anew.
    #[must_use]
    pub fn with_gaps(self, gaps: Vec<u64>) -> Self {
        Reduction { gaps: gaps.into(), ..self }
    }

    /// The reduction of each of so many `groups` in a cell. It takes a second input, which has the
    /// number of each element's group, and its result has a layer for each. `None` if it needs
    /// more than an accumulator of one variable's values.
    pub fn for_each_group(self, groups: u64) -> Option<Self> {
        let spec = self.spec;
        let is_plain = spec.inputs == 1 && !spec.uses_position && !spec.has_terms();
        (is_plain && !spec.is_order_statistic() && groups > 0)
            .then_some(Reduction { groups: Some(groups), ..self })
    }

    /// The number that it was given by [`Self::for_each_group`].
    pub fn groups(&self) -> Option<u64> {
        self.groups
    }

    /// The count of the valid values in the same cells and groups.
    #[must_use]
    pub fn counting(&self) -> Self {
        Reduction { groups: self.groups, ..Self::of("count") }
    }

    /// How many arrays it reads: its variables, and the numbers of any groups.
    pub fn inputs(&self) -> usize {
        self.spec.inputs + usize::from(self.groups.is_some())
    }

    /// The positions that it was [bound to](Self::with_gaps).
    pub fn gaps(&self) -> &Arc<[u64]> {
        &self.gaps
    }

    pub(crate) fn longest_group(&self) -> u64 {
        self.longest_group
    }

    /// The labels that it is bound to.
    pub fn labels(&self) -> Option<&NumericLabels> {
        self.labels.as_ref().map(|(_, labels)| labels)
    }

    /// The same reduction with only the labels in `region`, so that it is small enough to send.
    #[must_use]
    pub fn within(&self, region: &Region) -> Self {
        let narrow =
            |(axis, labels): &(usize, NumericLabels)| (*axis, labels.within(&region.0[*axis]));
        Reduction { labels: self.labels.as_ref().map(narrow), ..self.clone() }
    }
}

impl PartialEq for Reduction {
    fn eq(&self, other: &Self) -> bool {
        (self.name(), &self.values, &self.labels) == (other.name(), &other.values, &other.labels)
            && (self.longest_group, &self.gaps) == (other.longest_group, &other.gaps)
            && self.groups == other.groups
    }
}

impl fmt::Debug for Reduction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for Reduction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())?;
        for (name, value) in self.given_parameters() {
            match self.spec.required_parameter() {
                Some(required) if required.name == name => write!(f, ":{value}")?,
                _ => write!(f, ":{name}={value}")?,
            }
        }
        Ok(())
    }
}

impl FromStr for Reduction {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let mut parts = text.split(':');
        let spec = ReductionSpec::find(parts.next().unwrap_or_default())?;
        let mut unnamed = spec.required_parameter();
        let parameters = parts.map(|part| {
            let named = part.split_once('=').or_else(|| Some((unnamed.take()?.name, part)));
            named.ok_or_else(|| {
                let advice = format!("write {}", spec.usage());
                InvalidRequest::option(Flag::Reduce.with(text), "this cannot be read", advice)
            })
        });
        let parameters = parameters.collect::<Result<Vec<_>, _>>()?;
        if BTreeMap::from_iter(parameters.clone()).len() < parameters.len() {
            let (problem, advice) = ("it has a parameter twice", "give each once");
            return Err(InvalidRequest::option(Flag::Reduce.with(text), problem, advice));
        }
        Self::of_spec(spec, parameters)
    }
}

/// A reduction is stored as its text and its labels, so a new one changes no message's shape. Any
/// longest group, and then each gap, follow the text after an `@`. Any number of groups comes
/// last, after a `#`.
impl Serialize for Reduction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bound = [&self.longest_group].into_iter().filter(|len| **len > 0).chain(&*self.gaps);
        let parts: Vec<_> =
            [self.to_string()].into_iter().chain(bound.map(u64::to_string)).collect();
        let groups = self.groups.map(|groups| format!("#{groups}")).unwrap_or_default();
        (parts.join("@") + &groups, &self.labels).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Reduction {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (text, labels): (String, _) = Deserialize::deserialize(deserializer)?;
        let (text, groups) =
            text.split_once('#').map_or((&*text, None), |(text, groups)| (text, Some(groups)));
        let groups = groups.map(str::parse).transpose().map_err(D::Error::custom)?;
        let (text, bound) = text.split_once('@').unwrap_or((text, "0"));
        let mut numbers = bound.split('@').map(|number| number.parse().map_err(D::Error::custom));
        let longest_group = numbers.next().unwrap_or(Ok(0))?;
        let gaps = numbers.collect::<Result<_, _>>()?;
        let parsed = match text.split_once(':') {
            Some((name, level)) if name == NEIGHBOURS.name => {
                Self::of_spec(&NEIGHBOURS, [("q", level)])
            }
            _ => text.parse(),
        };
        let mut parsed = parsed.map_err(InvalidRequest::without_flag).map_err(D::Error::custom)?;
        if let Some(groups) = groups {
            parsed = parsed
                .for_each_group(groups)
                .ok_or_else(|| D::Error::custom("it takes no groups"))?;
        }
        Ok(Reduction { labels, longest_group, gaps, ..parsed })
    }
}

#[cfg(test)]
mod tests {
    use super::{super::REDUCTIONS, *};

    #[test]
    fn every_reduction_comes_back_from_each_of_its_forms() {
        for reduction in REDUCTIONS.iter().map(|spec| Reduction::example(spec)) {
            assert_eq!(reduction.to_string().parse(), Ok(reduction.clone()));
            assert_eq!(
                Reduction::new(reduction.name(), reduction.parameters()),
                Ok(reduction.clone())
            );
            let bound = reduction.clone().with_longest_group(9).with_gaps(vec![2, 5]);
            for reduction in
                reduction.clone().for_each_group(7).into_iter().chain([bound, reduction])
            {
                let bytes = postcard::to_stdvec(&reduction).unwrap();
                assert_eq!(postcard::from_bytes(&bytes), Ok(reduction));
            }
        }
    }

    #[test]
    fn bad_calls_are_refused_with_what_to_write() {
        for (text, expected) in [
            ("average", "choose from: quantile:Q[,Q...], median, mean"),
            ("quantile", "quantile:0.9"),
            ("quantile", "q is missing"),
            ("quantile:", "q is missing"),
            ("std:ddof=", "ddof is missing"),
            ("quantile:90", "between 0 and 1"),
            ("quantile:0.5:0.6", "write quantile:Q[,Q...]"),
            ("quantile:0.5:method=best", "median_unbiased"),
            ("mean:1", "write mean"),
            ("std:ddof=-1", "std:ddof=1"),
            ("std:q=1", "choose from: ddof"),
        ] {
            let error = text.parse::<Reduction>().unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
        let bytes = postcard::to_stdvec(&("quantile:1.5", None::<u8>)).unwrap();
        assert!(postcard::from_bytes::<Reduction>(&bytes).is_err());
    }
}
