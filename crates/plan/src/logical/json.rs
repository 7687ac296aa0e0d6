//! A logical plan as JSON, which is its only serialised form.
//!
//! Inside a binary message the plan travels as JSON text. So there is one parser, with one version
//! check and one set of limits, whether a plan comes from a file, a client or a job record.

use std::fmt;

use gridshift_grid::InvalidRequest;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};
use serde_json::{Value, value::RawValue};

use super::{
    LogicalPlan, check_operator_count, invalid_operator,
    literal::{Literal, LiteralValues},
    operator::{Operator, Select, Selector},
};

/// The version that Gridshift 0.6.0 and older saved.
const OLD_VERSION: u64 = 2;

/// The part of the format that every version has.
#[derive(Deserialize)]
struct PlanHeader {
    version: Option<u64>,
    revision: Option<u32>,
}

/// The top level of the format. Operators are parsed one by one, so that an error can name one.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlanDocument<Operators> {
    version: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    revision: Option<u32>,
    operators: Operators,
}

/// An operator as a file has it: an attached literal has its data, which no message or hash does.
struct WithData<'a>(&'a Operator);

impl Serialize for WithData<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Operator::Literal(literal) = self.0
            && let Some(attached) = literal.attached()
        {
            let mut fields = serde_json::json!(self.0);
            fields["values"]["attached"]["data"] = attached.data[..].into();
            return fields.serialize(serializer);
        }
        self.0.serialize(serializer)
    }
}

impl LogicalPlan {
    /// The longest file that holds a plan, with the data of its attached literals.
    pub const MAX_FILE_BYTES: usize = 4 << 30;

    /// Parses and checks a plan, which may come from anybody. It keeps no attached data.
    pub fn from_json(text: &str) -> Result<Self, InvalidRequest> {
        check_length(text.len(), Self::MAX_JSON_BYTES)?;
        let mut plan = Self::parse(text)?;
        for operator in &mut plan.operators {
            if let Operator::Literal(Literal {
                values: LiteralValues::Attached(attached), ..
            }) = operator
            {
                attached.data = [].into();
            }
        }
        Ok(plan)
    }

    /// Parses and checks a plan in the user's own file, and keeps the data of its attached literals.
    pub fn from_file_json(text: &str) -> Result<Self, InvalidRequest> {
        if !Self::may_have_attachments(text.as_bytes()) {
            return Self::from_json(text);
        }
        check_length(text.len(), Self::MAX_FILE_BYTES)?;
        let plan = Self::parse(text)?;
        check_length(plan.to_string().len(), Self::MAX_JSON_BYTES).map(|()| plan)
    }

    /// As [`Self::from_file_json`], for a file that an earlier release may have saved.
    pub fn from_saved_json(text: &str) -> Result<Self, InvalidRequest> {
        let plan = Self::from_file_json(text)?;
        if plan.revision().is_some() && header(text)?.revision != plan.revision() {
            return Err(InvalidRequest::Plan(
                "another release has worked out its positions or weights, and Gridshift 0.7.0 got some \
                 of those wrong (docs/wrong-answers.md)\n  Save it again with this release."
                    .into(),
            ));
        }
        Ok(plan)
    }

    /// [`Self::REVISION`], if the plan has a digest. Python writes one wherever it has read labels.
    fn revision(&self) -> Option<u32> {
        let is_digest = |operator: &_| {
            matches!(operator, Operator::Select(Select { by: Selector::Digest(_), .. }))
        };
        self.operators.iter().any(is_digest).then_some(Self::REVISION)
    }

    /// Whether a file with this `start` may be longer than [`Self::MAX_JSON_BYTES`].
    pub fn may_have_attachments(start: &[u8]) -> bool {
        const KEY: &[u8] = b"\"attached\"";
        start.windows(KEY.len()).any(|window| window == KEY)
    }

    fn parse(text: &str) -> Result<Self, InvalidRequest> {
        // The version comes first, because another version may have any shape.
        let version = header(text)?.version;
        let is_old = version == Some(OLD_VERSION);
        if version != Some(Self::VERSION.into()) && !is_old {
            let found =
                version.map_or("no version number".into(), |number| format!("version {number}"));
            let problem =
                format!("it has {found}, and this release reads version {}", Self::VERSION);
            return Err(InvalidRequest::Plan(problem));
        }
        let PlanDocument::<Vec<&RawValue>> { operators, .. } =
            serde_json::from_str(text).map_err(|error| InvalidRequest::Plan(error.to_string()))?;
        check_operator_count(operators.len())?;
        // `serde_json` refuses nesting deeper than 128 levels, so the stack is bounded too.
        let parse = |(id, raw): (_, &RawValue)| {
            let operator = serde_json::from_str(raw.get()).map_err(|error| error.to_string());
            if is_old && !operator.as_ref().is_ok_and(is_plain) {
                return Err(old_plan_refused());
            }
            operator.map_err(|error| invalid_operator(id, error))
        };
        Self::new(operators.into_iter().enumerate().map(parse).collect::<Result<_, _>>()?)
    }

    /// The plan as JSON with one operator to a line, for a file that people read and edit.
    pub fn to_json_lines(&self) -> String {
        let line = |operator| {
            serde_json::to_string(&WithData(operator)).expect("operators are plain data")
        };
        let lines: Vec<_> = self.operators.iter().map(line).collect();
        let (version, operators) = (Self::VERSION, lines.join(",\n  "));
        let revision =
            self.revision().map(|number| format!(",\"revision\":{number}")).unwrap_or_default();
        format!("{{\"version\":{version}{revision},\"operators\":[\n  {operators}\n]}}\n")
    }

    /// The plan as compact JSON, with only the start of each long literal and take.
    pub(crate) fn abridged(&self) -> String {
        const MAX_OPERATOR_BYTES: usize = 1024;
        let text = |operator: &Operator| {
            let json = serde_json::to_string(operator).expect("operators are plain data");
            match operator {
                Operator::Literal(_) | Operator::Take(_) if json.len() > MAX_OPERATOR_BYTES => {
                    format!("{}...}}", &json[..json.floor_char_boundary(MAX_OPERATOR_BYTES / 8)])
                }
                _ => json,
            }
        };
        let operators: Vec<_> = self.operators.iter().map(text).collect();
        format!("{{\"version\":{},\"operators\":[{}]}}", Self::VERSION, operators.join(","))
    }

    fn document(&self) -> PlanDocument<&[Operator]> {
        PlanDocument { version: Self::VERSION, revision: None, operators: &self.operators }
    }
}

fn header(text: &str) -> Result<PlanHeader, InvalidRequest> {
    serde_json::from_str(text)
        .map_err(|error| InvalidRequest::Plan(format!("it is not JSON of a plan: {error}")))
}

fn check_length(bytes: usize, max_bytes: usize) -> Result<(), InvalidRequest> {
    if bytes <= max_bytes {
        return Ok(());
    }
    Err(InvalidRequest::Plan(format!("it is longer than {max_bytes} bytes")))
}

/// Whether `operator` only repeats what a user wrote. Old releases composed the others from formulas,
/// weights and functions, and did some of that wrongly (journal 1190).
fn is_plain(operator: &Operator) -> bool {
    use Operator::{Aggregate, Rechunk, Scan, Select, Write};
    matches!(operator, Scan(_) | Select(_) | Rechunk(_) | Aggregate(_))
        || matches!(operator, Write(write) if write.history_note.is_none())
}

fn old_plan_refused() -> InvalidRequest {
    InvalidRequest::Plan(format!(
        "it has version {OLD_VERSION}, and Gridshift 0.6.0 and older saved some such plans wrongly \
         (docs/wrong-answers.md)\n  Save it again with this release. If you wrote it by hand, change \
         its version to {}.",
        LogicalPlan::VERSION
    ))
}

/// Prints the plan as compact JSON.
impl fmt::Display for LogicalPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&serde_json::to_string(&self.document()).map_err(|_| fmt::Error)?)
    }
}

impl Serialize for LogicalPlan {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            let operators: Vec<_> = self.operators.iter().map(WithData).collect();
            PlanDocument { version: Self::VERSION, revision: self.revision(), operators }
                .serialize(serializer)
        } else {
            serializer.serialize_str(&self.to_string())
        }
    }
}

impl<'de> Deserialize<'de> for LogicalPlan {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let plan = if deserializer.is_human_readable() {
            Self::from_file_json(&Value::deserialize(deserializer)?.to_string())
        } else {
            Self::from_json(&String::deserialize(deserializer)?)
        };
        plan.map_err(D::Error::custom)
    }
}
