//! What `tests/api/test_expressions.py`, which compares with xarray, cannot see.

use gridshift_grid::{Dtype, Encoding};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::{Error, InstructionSet};

fn call(name: &str, arguments: &[&Expr]) -> Expr {
    Expr::call(name, &arguments.iter().copied().cloned().collect::<Vec<_>>()).unwrap()
}

fn evaluate<T: bytemuck::Pod>(
    expr: &Expr,
    isa: InstructionSet,
    dtype: Dtype,
    inputs: &[&[T]],
) -> Result<Vec<u8>, Error> {
    let encodings = vec![Encoding::plain(dtype); inputs.len()];
    let mut evaluator = Evaluator::new(std::slice::from_ref(expr), &encodings).unwrap();
    evaluator.isa = isa;
    let len = inputs[0].len();
    let inputs: Vec<&[u8]> = inputs.iter().map(|input| bytemuck::cast_slice(input)).collect();
    let mut out = vec![0; len * evaluator.result().dtype.bytes()];
    evaluator.run(&mut evaluator.registers(), len, &inputs, &mut [&mut out], Store::Replace)?;
    Ok(out)
}

#[test]
fn every_instruction_set_gives_the_same_bits_however_the_elements_are_cut() {
    let mut rng = StdRng::seed_from_u64(1);
    let special = [0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, 1e-200, 1e200, 1.0];
    let mut value = || match rng.random_range(0..40) {
        index @ 0..8 => special[index],
        _ => rng.random_range(-9.0..9.0),
    };
    let columns: [Vec<f64>; 3] = std::array::from_fn(|_| (0..1500).map(|_| value()).collect());
    let inputs = [0, 1, 2].map(Expr::input);
    for function in Function::all() {
        let expr = Expr::call(function.name, &inputs[..function.arity]).unwrap();
        if expr.result(&vec![Encoding::plain(Dtype::F64); 3]).is_err() {
            continue;
        }
        let run = |isa, range: std::ops::Range<usize>| {
            evaluate(&expr, isa, Dtype::F64, &columns.each_ref().map(|all| &all[range.clone()]))
        };
        let singly = (0..1500).map(|index| run(InstructionSet::best(), index..index + 1));
        let singly = singly.collect::<Result<Vec<_>, _>>().map(|each| each.concat());
        for isa in InstructionSet::available() {
            assert_eq!(run(isa, 0..1500), singly, "{expr} on {isa:?}");
        }
    }
}

#[test]
fn integers_that_would_wrap_or_be_rounded_are_errors() {
    let (x, isa) = (Expr::input(0), InstructionSet::best());
    let is_zero = call("equal", &[&x, &Expr::constant("0").unwrap()]);
    assert_eq!(evaluate(&is_zero, isa, Dtype::I64, &[&[(1_i64 << 53) - 1]]), Ok(vec![0]));
    assert_eq!(evaluate(&is_zero, isa, Dtype::I64, &[&[1_i64 << 53]]), Err(Error::IntegerRange));
    for (name, element) in [("add", 20_000_i16), ("remainder", 0), ("floor_divide", 0)] {
        let result = evaluate(&call(name, &[&x, &x]), isa, Dtype::I16, &[&[element]]);
        assert_eq!(result, Err(Error::IntegerRange), "{name}");
    }
    assert!(Expr::constant("9007199254740993").is_err());
}

#[test]
fn a_weight_is_passed_on_unless_it_is_missing() {
    let checked = call("checked_weight", &[&Expr::input(0)]);
    for isa in InstructionSet::available() {
        let mut weights = vec![0.5_f32; 700];
        let run = |weights: &[f32]| evaluate(&checked, isa, Dtype::F32, &[weights]);
        assert_eq!(run(&weights).unwrap(), bytemuck::cast_slice::<_, u8>(&weights));
        weights[699] = f32::NAN;
        assert_eq!(run(&weights), Err(Error::Refused(super::Check::MissingWeight)));
    }
}

#[test]
fn the_common_type_does_not_depend_on_the_order_of_the_operands() {
    let numbers = [Dtype::U8, Dtype::I16, Dtype::I64, Dtype::F16, Dtype::F32, Dtype::F64];
    let others = [Type::Bool, Type::WeakInteger, Type::WeakFloat];
    let all = [&numbers.map(Type::Number)[..], &others].concat();
    for (&a, &b) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
        assert_eq!(Type::common([a, b]), Type::common([b, a]), "{a:?} and {b:?}");
    }
}

#[test]
fn an_expression_is_bounded_and_checked_when_it_is_read() {
    let mut doubled = Expr::input(0);
    for _ in 0..MAX_NODES - 1 {
        doubled = call("add", &[&doubled, &doubled]);
    }
    assert!(doubled.to_string().len() < 20 * MAX_NODES);
    assert!(doubled.result(&[Encoding::plain(Dtype::F32)]).is_ok());
    assert!(Expr::call("exp", std::slice::from_ref(&doubled)).is_err());
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&doubled).unwrap()), Ok(doubled));
    for json in [
        "[]",
        r#"[{"call":["exp",[0]]}]"#,
        r#"[{"input":0},{"call":["add",[0]]}]"#,
        r#"[{"input":0},{"call":["gamma",[0]]}]"#,
        r#"[{"constant":"one"}]"#,
    ] {
        assert!(serde_json::from_str::<Expr>(json).is_err(), "{json}");
    }
}
