//! Elementwise expressions: arithmetic, comparisons and NumPy's usual ufuncs (journal 096).
//!
//! ```text
//!   Expr + encodings ── types ──► instructions ──► stored elements ► float64 strips ► elements
//! ```
//!
//! Each step is computed in `float64`, by a function that gives the same bits on every machine. Its
//! operands and its result are rounded to the type in which NumPy would compute it. So a value is the
//! same whether it is compared, reduced or stored, and `x > 273.15` has xarray's answer (journal 262).

mod bins;
mod checks;
mod compile;
mod constants;
mod evaluate;
mod functions;
mod single_precision;
#[cfg(test)]
mod tests;
mod types;

use std::fmt;

use gridshift_grid::{Encoding, InvalidRequest};
use serde::{Deserialize, Serialize};

use self::{
    bins::Bins,
    functions::{Function, Rule},
    types::Type,
};
pub use self::{
    checks::Check,
    evaluate::{Evaluator, Registers, Store},
};

/// The most nodes in one expression. It bounds the evaluator's memory, and the size of a task.
const MAX_NODES: usize = 256;

/// A function of the elements that several arrays have at one index.
///
/// It is a list of nodes, each of which uses only earlier ones. The last is the result.
///
/// ```
/// use gridshift_grid::{Dtype, Encoding};
/// use gridshift_reduce::Expr;
///
/// let is_hot = Expr::call("greater", &[Expr::input(0), Expr::constant("303.15")?])?;
/// assert_eq!(is_hot.to_string(), "greater($0, 303.15)");
/// assert!(is_hot.result(&[Encoding::plain(Dtype::F32)])?.is_boolean);
/// # Ok::<(), gridshift_grid::InvalidRequest>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Node>")]
pub struct Expr(Vec<Node>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Node {
    /// The element of the input with this index, masked and scaled.
    Input(usize),
    /// A Python scalar, as text: `true`, `3`, `0.1` or `nan`. It takes the other operand's type.
    Constant(String),
    /// A function's name, and the indices of the nodes that are its arguments.
    Call(String, Vec<usize>),
    /// The number of the bin that the node with this index lies in, as `float32`. NaN if there is none.
    Bin(usize, Bins),
}

impl Expr {
    /// The element of the input with this `index`.
    pub fn input(index: usize) -> Self {
        Self(vec![Node::Input(index)])
    }

    /// The boolean, integer or float that `text` spells.
    pub fn constant(text: &str) -> Result<Self, InvalidRequest> {
        vec![Node::Constant(text.into())].try_into()
    }

    /// The function `name` of these `arguments`.
    pub fn call(name: &str, arguments: &[Self]) -> Result<Self, InvalidRequest> {
        let call = Node::Call(name.into(), (0..arguments.len()).collect());
        Self((0..arguments.len()).map(Node::Input).chain([call]).collect()).substitute(arguments)
    }

    /// This expression with each input replaced by the expression at its index in `inputs`.
    pub fn substitute(&self, inputs: &[Self]) -> Result<Self, InvalidRequest> {
        let mut nodes = Vec::new();
        let result = self.append_to(&mut nodes, &mut |nodes, index| {
            let input = inputs.get(index).ok_or_else(|| missing_input(index))?;
            input.append_to(nodes, &mut |nodes, index| Ok(intern(nodes, Node::Input(index))))
        })?;
        nodes.truncate(result + 1);
        nodes.try_into()
    }

    /// Like [`substitute`](Self::substitute), but only within the operands of comparisons.
    pub fn substitute_in_comparisons(&self, inputs: &[Self]) -> Result<Self, InvalidRequest> {
        // For each node, its expression outside any comparison, and within one.
        let mut forms: Vec<[Self; 2]> = Vec::new();
        for node in &self.0 {
            forms.push(match node {
                Node::Input(index) => {
                    let input = inputs.get(*index).ok_or_else(|| missing_input(*index))?;
                    [Self::input(*index), input.clone()]
                }
                Node::Constant(text) => [Self::constant(text)?, Self::constant(text)?],
                Node::Bin(argument, bins) => {
                    let bin = Self(vec![Node::Input(0), Node::Bin(0, bins.clone())]);
                    let bin = bin.substitute(&forms[*argument][1..])?;
                    [bin.clone(), bin]
                }
                Node::Call(name, arguments) => {
                    let call = |is_compared: bool| {
                        let form = |&used: &usize| forms[used][usize::from(is_compared)].clone();
                        Self::call(name, &arguments.iter().map(form).collect::<Vec<_>>())
                    };
                    let function = Function::find(name)?;
                    [call(function.rule == Rule::Predicate && function.arity == 2)?, call(true)?]
                }
            });
        }
        let [outside, _] = forms.swap_remove(forms.len() - 1);
        Ok(outside)
    }

    /// Appends the nodes that `nodes` lacks, and returns the index of the result there.
    fn append_to(
        &self,
        nodes: &mut Vec<Node>,
        input: &mut impl FnMut(&mut Vec<Node>, usize) -> Result<usize, InvalidRequest>,
    ) -> Result<usize, InvalidRequest> {
        let mut moved = Vec::with_capacity(self.0.len());
        for node in &self.0 {
            moved.push(match node {
                Node::Input(index) => input(nodes, *index)?,
                Node::Constant(_) => intern(nodes, node.clone()),
                Node::Bin(argument, bins) => {
                    intern(nodes, Node::Bin(moved[*argument], bins.clone()))
                }
                Node::Call(name, arguments) => {
                    let arguments = arguments.iter().map(|&argument| moved[argument]).collect();
                    intern(nodes, Node::Call(name.clone(), arguments))
                }
            });
            check_len(nodes)?;
        }
        Ok(moved[moved.len() - 1])
    }

    /// How many inputs must be given: one more than the greatest index that is used.
    pub fn inputs(&self) -> usize {
        let needed = |node: &Node| match node {
            Node::Input(index) => index.saturating_add(1),
            _ => 0,
        };
        self.0.iter().map(needed).max().unwrap_or(0)
    }

    /// Whether the result has no missing value, whatever the inputs have. That holds for a comparison,
    /// a test, a cast to booleans, for which one is true, and a cast to integers, which fails on one.
    pub fn is_never_missing(&self) -> bool {
        let starts =
            ["greater", "less", "equal", "not_equal", "is", "logical", "bool", "int", "uint"];
        matches!(self.0.last(), Some(Node::Call(name, _))
            if starts.iter().any(|start| name.starts_with(start)))
    }

    /// Whether the result may have a value where an input has none, as that of a comparison or of `fillna` has.
    pub fn may_hide_missing(&self) -> bool {
        let hides = |function: &Function| {
            matches!(function.rule, Rule::Predicate | Rule::Choice | Rule::Cast(Type::Bool))
                || ["fmax", "fmin", "power"].contains(&function.name)
        };
        self.0.iter().any(
            |node| matches!(node, Node::Call(name, _) if Function::find(name).is_ok_and(hides)),
        )
    }

    /// Checks the types, and returns how the result's elements are held. They are never packed.
    pub fn result(&self, inputs: &[Encoding]) -> Result<Encoding, InvalidRequest> {
        Self::common_result(std::slice::from_ref(self), inputs)
    }

    /// Like [`result`](Self::result), for several expressions whose results are held alike.
    pub fn common_result(exprs: &[Self], inputs: &[Encoding]) -> Result<Encoding, InvalidRequest> {
        Ok(Evaluator::new(exprs, inputs)?.result().clone())
    }

    /// How the values of arrays with these `encodings` are held in one, whose type is that of NumPy's
    /// `concatenate`.
    pub fn promoted(encodings: &[Encoding]) -> Encoding {
        let is_rounded = |encoding: &Encoding| {
            !encoding.dtype.is_float() || encoding.dtype.bytes() <= encoding.decoded.bytes().max(4)
        };
        Type::common(encodings.iter().map(Type::of)).encoding(encodings.iter().all(is_rounded))
    }

    /// Writes the node `index`. A call that was `shown` before is only named, or shared
    /// subexpressions could make the text exponentially long.
    fn show(&self, index: usize, shown: &mut [bool], f: &mut fmt::Formatter) -> fmt::Result {
        match &self.0[index] {
            Node::Input(input) => write!(f, "${input}"),
            Node::Constant(text) => f.write_str(text),
            Node::Bin(argument, bins) => {
                f.write_str("bin(")?;
                self.show(*argument, shown, f)?;
                write!(f, " among {})", bins.count())
            }
            Node::Call(name, _) if std::mem::replace(&mut shown[index], true) => {
                write!(f, "{name}(...)")
            }
            Node::Call(name, arguments) => {
                write!(f, "{name}(")?;
                for (place, &argument) in arguments.iter().enumerate() {
                    f.write_str(if place == 0 { "" } else { ", " })?;
                    self.show(argument, shown, f)?;
                }
                f.write_str(")")
            }
        }
    }
}

/// The index of `node` in `nodes`, to which it is appended if it is new.
fn intern(nodes: &mut Vec<Node>, node: Node) -> usize {
    nodes.iter().position(|known| *known == node).unwrap_or_else(|| {
        nodes.push(node);
        nodes.len() - 1
    })
}

fn check_len(nodes: &[Node]) -> Result<(), InvalidRequest> {
    if (1..=MAX_NODES).contains(&nodes.len()) {
        return Ok(());
    }
    Err(InvalidRequest::Plan(format!(
        "an expression must have from 1 to {MAX_NODES} operations and operands; store a part first"
    )))
}

fn missing_input(index: usize) -> InvalidRequest {
    InvalidRequest::Plan(format!("an expression uses input {index}, which is not given"))
}

impl TryFrom<Vec<Node>> for Expr {
    type Error = InvalidRequest;

    fn try_from(nodes: Vec<Node>) -> Result<Self, InvalidRequest> {
        check_len(&nodes)?;
        for (index, node) in nodes.iter().enumerate() {
            match node {
                Node::Bin(argument, _) if *argument >= index => {
                    return Err(InvalidRequest::Plan("`bin` takes an earlier node".into()));
                }
                Node::Input(_) | Node::Bin(..) => {}
                Node::Constant(text) => _ = Type::parse_constant(text)?,
                Node::Call(name, arguments) => {
                    let arity = Function::find(name)?.arity;
                    if arguments.len() != arity || arguments.iter().any(|&used| used >= index) {
                        let problem = format!("`{name}` takes {arity} earlier nodes as arguments");
                        return Err(InvalidRequest::Plan(problem));
                    }
                }
            }
        }
        Ok(Self(nodes))
    }
}

impl fmt::Display for Expr {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.show(self.0.len() - 1, &mut vec![false; self.0.len()], f)
    }
}
