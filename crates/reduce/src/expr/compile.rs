//! From an expression and the types of its inputs to instructions.

use std::{collections::BTreeMap, ops::RangeInclusive};

use gridshift_grid::{Dtype, Encoding, InvalidRequest};

use super::{
    Expr, Node,
    functions::{Function, Kernel, ROUND_TO_F16, ROUND_TO_F32, Rule},
    missing_input,
    types::Type,
};
use crate::values::decode::ValueDecoder;

/// Fills the register that has its own index, from inputs or from earlier registers.
#[derive(Debug)]
pub(super) enum Instruction {
    /// The values of the input with this index.
    Load(usize, ValueDecoder),
    Constant(f64),
    /// A kernel of these registers.
    Apply(Kernel, [usize; 3]),
    /// A copy of a register, which must hold integers in `range`. NumPy would wrap around where one
    /// does not, and `float64` would round.
    CheckIntegers {
        register: usize,
        range: RangeInclusive<f64>,
        allows_nan: bool,
    },
}

/// The register that holds a node's values.
#[derive(Clone, Copy)]
pub(super) struct Value {
    pub register: usize,
    pub numpy_type: Type,
    /// Whether the values have no more bits than `numpy_type`.
    pub is_rounded: bool,
}

pub(super) struct Compiler<'a> {
    expr: &'a Expr,
    inputs: &'a [Encoding],
    instructions: &'a mut Vec<Instruction>,
    /// The nodes compiled so far, by their index and by whether they are in NumPy's precision.
    compiled: BTreeMap<(usize, bool), Value>,
}

impl<'a> Compiler<'a> {
    /// Appends the `instructions` that compute `expr`.
    pub fn compile(
        expr: &'a Expr,
        inputs: &'a [Encoding],
        instructions: &'a mut Vec<Instruction>,
    ) -> Result<Value, InvalidRequest> {
        Self { expr, inputs, instructions, compiled: BTreeMap::new() }.node(expr.0.len() - 1, false)
    }

    /// With `rounds`, every step is rounded to its NumPy type.
    fn node(&mut self, index: usize, rounds: bool) -> Result<Value, InvalidRequest> {
        if let Some(&value) = self.compiled.get(&(index, rounds)) {
            return Ok(value);
        }
        let mut value = match &self.expr.0[index] {
            Node::Input(input) => self.load(*input)?,
            Node::Constant(text) => {
                let (numpy_type, constant) = Type::parse_constant(text)?;
                let is_rounded = constant.is_nan() || f64::from(constant as f32).eq(&constant);
                self.push(Instruction::Constant(constant), numpy_type, is_rounded)
            }
            Node::Call(name, arguments) => self.call(Function::find(name)?, arguments, rounds)?,
        };
        if rounds {
            value = self.round(value, value.numpy_type);
        }
        self.compiled.insert((index, rounds), value);
        Ok(value)
    }

    fn load(&mut self, input: usize) -> Result<Value, InvalidRequest> {
        let encoding = self.inputs.get(input).ok_or_else(|| missing_input(input))?;
        let decoder = ValueDecoder::new(encoding, false);
        // A reduction of `float32` is held with more bits than xarray would give it.
        let is_rounded = encoding.dtype.bytes() <= encoding.decoded.bytes();
        let value = self.push(Instruction::Load(input, decoder), Type::of(encoding), is_rounded);
        Ok(if encoding.decoded.is_wide_integer() {
            self.check_integers(value, true)
        } else {
            value
        })
    }

    fn call(
        &mut self,
        function: &'static Function,
        arguments: &[usize],
        rounds: bool,
    ) -> Result<Value, InvalidRequest> {
        let rounds = rounds || function.is_discontinuous;
        let values = arguments.iter().map(|&argument| self.node(argument, rounds));
        let mut values = values.collect::<Result<Vec<_>, _>>()?;
        let operands = match function.rule {
            Rule::Choice => &mut values[1..],
            Rule::Mask => &mut values[..1],
            _ => &mut values[..],
        };
        let (common, result) = types(function, operands)?;
        if rounds && !matches!(function.rule, Rule::Cast(_)) {
            for operand in &mut *operands {
                *operand = self.round(*operand, common);
            }
        }
        let only_selects = matches!(function.rule, Rule::Choice | Rule::Mask);
        let is_rounded = only_selects && operands.iter().all(|operand| operand.is_rounded)
            || matches!(function.rule, Rule::Cast(_));
        let last = &self.instructions[values[values.len() - 1].register];
        let kernel = match (function.name, result, last) {
            ("add", Type::Bool, _) => Function::find("maximum")?.kernel,
            ("invert", Type::Bool, _) => Function::find("logical_not")?.kernel,
            ("power", _, Instruction::Constant(2.0)) => Function::find("square")?.kernel,
            ("power", _, Instruction::Constant(0.5)) => Function::find("sqrt")?.kernel,
            _ => function.kernel,
        };
        let registers = std::array::from_fn(|place| values[place % values.len()].register);
        let value = self.push(Instruction::Apply(kernel, registers), result, is_rounded);
        let value =
            self.check_integers(value, !matches!(function.rule, Rule::Quotient | Rule::Cast(_)));
        Ok(if rounds { self.round(value, result) } else { value })
    }

    /// `value` as NumPy holds it in the type `to`.
    fn round(&mut self, value: Value, to: Type) -> Value {
        let kernel = match to {
            _ if value.is_rounded && value.numpy_type == to => return value,
            Type::Number(Dtype::F16) => ROUND_TO_F16,
            Type::Number(Dtype::F32) if !value.is_rounded => ROUND_TO_F32,
            _ => return value,
        };
        self.push(Instruction::Apply(kernel, [value.register; 3]), to, true)
    }

    /// Has `value` checked as it is computed, if its type is an integer type.
    fn check_integers(&mut self, value: Value, allows_nan: bool) -> Value {
        value.numpy_type.integers().map_or(value, |range| {
            let check = Instruction::CheckIntegers { register: value.register, range, allows_nan };
            self.push(check, value.numpy_type, true)
        })
    }

    fn push(&mut self, instruction: Instruction, numpy_type: Type, is_rounded: bool) -> Value {
        self.instructions.push(instruction);
        Value { register: self.instructions.len() - 1, numpy_type, is_rounded }
    }
}

/// The type in which NumPy applies `function` to its `operands`, and the type of the result.
fn types(function: &Function, operands: &[Value]) -> Result<(Type, Type), InvalidRequest> {
    let each = || operands.iter().map(|operand| operand.numpy_type);
    let common = Type::common(each());
    let refuse = |what: &str| {
        let problem = format!("`{}` is not defined for {what}; use astype first", function.name);
        Err(InvalidRequest::Plan(problem))
    };
    let result = match (function.rule, common) {
        (Rule::Predicate, _) => return Ok((common, Type::Bool)),
        (Rule::Numeric, Type::Bool) => return refuse("booleans"),
        (Rule::Bitwise, _) if common.is_float() => return refuse("floats"),
        (Rule::Power | Rule::Quotient, Type::Bool) => Type::Number(Dtype::I8),
        (Rule::Cast(to), _) => to,
        (Rule::Float | Rule::TrueDivision | Rule::Mask, _) if common.is_float() => common,
        (Rule::Float, _) => Type::common(each().map(|operand| match operand {
            Type::WeakInteger => common.to_float(),
            _ => operand.to_float(),
        })),
        (Rule::TrueDivision, _) | (Rule::Mask, Type::Bool) => Type::Number(Dtype::F64),
        (Rule::Mask, _) => Type::common([common, Type::Number(Dtype::F32)]),
        _ => common,
    };
    Ok((result, result))
}
