//! From an expression and the types of its inputs to instructions.

use std::{collections::BTreeMap, ops::RangeInclusive};

use gridshift_grid::{Dtype, Encoding, InvalidRequest};

use super::{
    Bins, Check, Expr, Node,
    functions::{Function, Kernel, ROUND_LIKE, ROUND_TO_F16, ROUND_TO_F32, Rule},
    missing_input, single_precision,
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
    /// The bin of each value in this register.
    FindBins(usize, Bins),
    /// A copy of a register, which must hold integers in `range`. NumPy would wrap around where one
    /// does not, and `float64` would round.
    CheckIntegers {
        register: usize,
        range: RangeInclusive<f64>,
        allows_nan: bool,
    },
    /// A check of these registers. It fills none.
    Check(Check, [usize; 2]),
}

/// The register that holds a node's values.
#[derive(Clone, Copy)]
pub(super) struct Value {
    pub register: usize,
    pub numpy_type: Type,
    /// Whether the values have no more bits than `numpy_type`. A mean of `float32` has more.
    pub is_rounded: bool,
}

pub(super) struct Compiler<'a> {
    expr: &'a Expr,
    inputs: &'a [Encoding],
    instructions: &'a mut Vec<Instruction>,
    /// The nodes compiled so far, by their index.
    compiled: BTreeMap<usize, Value>,
}

impl<'a> Compiler<'a> {
    /// Appends the `instructions` that compute `expr`.
    pub fn compile(
        expr: &'a Expr,
        inputs: &'a [Encoding],
        instructions: &'a mut Vec<Instruction>,
    ) -> Result<Value, InvalidRequest> {
        Self { expr, inputs, instructions, compiled: BTreeMap::new() }.node(expr.0.len() - 1)
    }

    fn node(&mut self, index: usize) -> Result<Value, InvalidRequest> {
        if let Some(&value) = self.compiled.get(&index) {
            return Ok(value);
        }
        let value = match &self.expr.0[index] {
            Node::Input(input) => self.load(*input)?,
            Node::Constant(text) => {
                let (numpy_type, constant) = Type::parse_constant(text)?;
                let is_rounded = constant.is_nan() || f64::from(constant as f32).eq(&constant);
                self.push(Instruction::Constant(constant), numpy_type, is_rounded)
            }
            Node::Bin(argument, bins) => {
                let value = self.node(*argument)?;
                let register = self.round(value, value.numpy_type).register;
                self.push(
                    Instruction::FindBins(register, bins.clone()),
                    Type::Number(Dtype::F32),
                    true,
                )
            }
            Node::Call(name, arguments) => self.call(Function::find(name)?, arguments)?,
        };
        self.compiled.insert(index, value);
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
    ) -> Result<Value, InvalidRequest> {
        let values = arguments.iter().map(|&argument| self.node(argument));
        let mut values = values.collect::<Result<Vec<_>, _>>()?;
        if let Rule::Checked(check) = function.rule {
            self.check(check, values[0], values[values.len() - 1]);
            return Ok(values[0]);
        }
        let last = values[values.len() - 1].register;
        let operands = match function.rule {
            Rule::Choice => &mut values[1..],
            Rule::Mask => &mut values[..1],
            _ => &mut values[..],
        };
        let (common, result) = types(function, operands)?;
        self.convert(function, operands, common);
        let is_cast = matches!(function.rule, Rule::Cast(_));
        let is_rounded =
            is_cast || function.is_exact && operands.iter().all(|operand| operand.is_rounded);
        let mut kernel = match (function.name, result, &self.instructions[last]) {
            ("add", Type::Bool, _) => Function::find("maximum")?.kernel,
            ("invert", Type::Bool, _) => Function::find("logical_not")?.kernel,
            ("power", _, Instruction::Constant(2.0)) => Function::find("square")?.kernel,
            ("power", _, Instruction::Constant(0.5)) => Function::find("sqrt")?.kernel,
            (name, Type::Number(Dtype::F32), _) => {
                single_precision::kernel(name).unwrap_or(function.kernel)
            }
            _ => function.kernel,
        };
        if let ("invert", Some(max)) = (function.name, result.unsigned_max()) {
            values.insert(0, self.push(Instruction::Constant(max), result, true));
            kernel = Function::find("subtract")?.kernel;
        }
        let registers = std::array::from_fn(|place| values[place % values.len()].register);
        let value = self.push(Instruction::Apply(kernel, registers), result, is_rounded);
        let value = self.check_integers(value, !is_cast && function.rule != Rule::Quotient);
        Ok(if function.is_exact { value } else { self.round(value, result) })
    }

    /// Has the arguments `first` and `last` checked, if their types can fail the `check`.
    fn check(&mut self, check: Check, first: Value, last: Value) {
        let can_fail = |[sum, limit]: &[Value; 2]| {
            check != Check::UndecidedTie
                || (sum.numpy_type, sum.is_rounded, limit.numpy_type)
                    == (Type::Number(Dtype::F32), false, Type::Number(Dtype::F64))
        };
        if let Some(arguments) = [[first, last], [last, first]].into_iter().find(can_fail) {
            self.instructions
                .push(Instruction::Check(check, arguments.map(|value| value.register)));
        }
    }

    /// Converts the `operands` of `function` to the type `common`, in which NumPy applies it.
    fn convert(&mut self, function: &Function, operands: &mut [Value], common: Type) {
        for operand in &mut *operands {
            if !function.is_exact || operand.numpy_type != common {
                *operand = self.round(*operand, common);
            }
        }
        // A `float64` threshold for a mean of `float32` may have been taken from the mean with all its
        // bits, or from the mean as a user's function gets it. Either must tie with the mean.
        if let (Rule::Predicate, [a, b]) = (function.rule, operands) {
            [*a, *b] = [(*a, *b), (*b, *a)].map(|(own, other)| match own.numpy_type {
                Type::Number(Dtype::F32) if !own.is_rounded => {
                    let registers = [own.register, other.register, other.register];
                    self.push(Instruction::Apply(ROUND_LIKE, registers), common, true)
                }
                _ => own,
            });
        }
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
        (Rule::Cast(Type::Number(Dtype::F64)), _) => Type::Number(Dtype::F64),
        (Rule::Cast(to), _) => return Ok((common, to)),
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
