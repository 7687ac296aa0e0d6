//! The text of `--expr` and `--weights`: an expression of variables, in Python's syntax.

use std::{fmt, iter::Peekable, str::FromStr, vec::IntoIter};

use gridshift_grid::InvalidRequest;
use gridshift_reduce::Expr;

use crate::logical::operator::{CoordinateLabels, Map, Operator, OperatorId, Scan};

/// The binary operators, from the weakest to the strongest, each with NumPy's name for it.
const BINARY: [&[(&str, &str)]; 6] = [
    &[
        ("<", "less"),
        ("<=", "less_equal"),
        (">", "greater"),
        (">=", "greater_equal"),
        ("==", "equal"),
        ("!=", "not_equal"),
    ],
    &[("|", "bitwise_or")],
    &[("^", "bitwise_xor")],
    &[("&", "bitwise_and")],
    &[("+", "add"), ("-", "subtract")],
    &[("*", "multiply"), ("/", "divide"), ("//", "floor_divide"), ("%", "remainder")],
];
const UNARY: [(&str, &str); 3] = [("-", "negative"), ("+", "positive"), ("~", "invert")];
/// The parser recurses for each token at most once through all levels.
const MAX_TOKENS: usize = 256;

/// `[NAME=]EXPRESSION`, such as `wind=hypot(u10, v10)` or `cos(deg2rad(coords.lat))`.
#[derive(Clone, Debug, PartialEq)]
pub struct Formula {
    text: String,
    name: Option<String>,
    expr: Expr,
    /// The names of the inputs of `expr`.
    operands: Vec<String>,
}

impl Formula {
    /// Appends the operators that compute the formula, and returns the index of the last. Its
    /// variables are read with the options of `scan`.
    pub(crate) fn add_to(&self, operators: &mut Vec<Operator>, scan: &Scan) -> OperatorId {
        let first = operators.len();
        operators.extend(self.operands.iter().map(|name| match name.strip_prefix("coords.") {
            Some(dim) => Operator::Labels(CoordinateLabels { dim: dim.into() }),
            None => Operator::Scan(Scan { variables: vec![name.clone()], ..scan.clone() }),
        }));
        let map = Map::new((first..operators.len()).collect(), self.expr.clone());
        operators.push(Operator::Map(Map { name: self.name.clone(), ..map }));
        operators.len() - 1
    }
}

impl fmt::Display for Formula {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl FromStr for Formula {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let mut tokens = tokens(text);
        if tokens.len() > MAX_TOKENS {
            return Err(unreadable("it is too long"));
        }
        let name = (tokens.get(1) == Some(&"=")).then(|| tokens.drain(..2).take(1).collect());
        let mut parser = Parser { tokens: tokens.into_iter().peekable(), operands: Vec::new() };
        let expr = parser.binary(0)?;
        match parser.tokens.next() {
            Some(token) => Err(unreadable(&format!("`{token}` is not expected there"))),
            None if parser.operands.is_empty() => Err(unreadable("it names no variable")),
            None => Ok(Self { text: text.into(), name, expr, operands: parser.operands }),
        }
    }
}

fn unreadable(problem: &str) -> InvalidRequest {
    InvalidRequest::option("the expression", problem, "write it as in Python: wind=hypot(u10, v10)")
}

fn is_in_word(letter: char) -> bool {
    letter.is_alphanumeric() || "_.".contains(letter)
}

fn is_number(word: &str) -> bool {
    word.starts_with(|first: char| first.is_ascii_digit() || first == '.')
}

/// Splits `text` into names, numbers and operators.
fn tokens(text: &str) -> Vec<&str> {
    let (mut tokens, mut rest) = (Vec::new(), text.trim_start());
    while let Some(first) = rest.chars().next() {
        let is_pair =
            ["**", "//", "<=", ">=", "==", "!="].iter().any(|pair| rest.starts_with(pair));
        let is_exponent_sign = |at: usize, letter| {
            "+-".contains(letter) && is_number(rest) && rest[..at].ends_with(['e', 'E'])
        };
        let mut letters = rest.char_indices();
        let end =
            letters.find(|&(at, letter)| !is_in_word(letter) && !is_exponent_sign(at, letter));
        let len =
            end.map_or(rest.len(), |(at, _)| at).max(if is_pair { 2 } else { first.len_utf8() });
        tokens.push(&rest[..len]);
        rest = rest[len..].trim_start();
    }
    tokens
}

/// A recursive descent parser.
struct Parser<'a> {
    tokens: Peekable<IntoIter<&'a str>>,
    operands: Vec<String>,
}

impl Parser<'_> {
    /// Takes the next token if it is one of `operators`, and returns its function.
    fn operator(&mut self, operators: &[(&str, &'static str)]) -> Option<&'static str> {
        operators
            .iter()
            .find(|(sign, _)| self.tokens.next_if_eq(sign).is_some())
            .map(|operator| operator.1)
    }

    fn binary(&mut self, level: usize) -> Result<Expr, InvalidRequest> {
        let Some(operators) = BINARY.get(level) else { return self.unary() };
        let mut left = self.binary(level + 1)?;
        while let Some(function) = self.operator(operators) {
            left = Expr::operator(function, &[left, self.binary(level + 1)?])?;
            // Python would read a chain of comparisons as their conjunction, so none is accepted.
            if level == 0 {
                break;
            }
        }
        Ok(left)
    }

    fn unary(&mut self) -> Result<Expr, InvalidRequest> {
        if let Some(function) = self.operator(&UNARY) {
            return Expr::operator(function, &[self.unary()?]);
        }
        let base = self.atom()?;
        match self.tokens.next_if_eq(&"**") {
            Some(_) => Expr::operator("power", &[base, self.unary()?]),
            None => Ok(base),
        }
    }

    fn atom(&mut self) -> Result<Expr, InvalidRequest> {
        match self.tokens.next().ok_or_else(|| unreadable("it ends too early"))? {
            "(" => match <[_; 1]>::try_from(self.arguments()?) {
                Ok([only]) => Ok(only),
                Err(_) => Err(unreadable("it has a list without a function")),
            },
            word if is_number(word) || word == "nan" => Expr::constant(word),
            sign if !sign.starts_with(is_in_word) => {
                Err(unreadable(&format!("`{sign}` is not expected there")))
            }
            "abs" if self.tokens.next_if_eq(&"(").is_some() => {
                Expr::operator("absolute", &self.arguments()?)
            }
            function if self.tokens.next_if_eq(&"(").is_some() => {
                Expr::call(function, &self.arguments()?)
            }
            name => {
                let known = self.operands.iter().position(|known| known == name);
                let number = known.unwrap_or(self.operands.len());
                self.operands.extend(known.is_none().then(|| name.into()));
                Ok(Expr::input(number))
            }
        }
    }

    /// The expressions up to a closing parenthesis.
    fn arguments(&mut self) -> Result<Vec<Expr>, InvalidRequest> {
        let mut arguments = vec![self.binary(0)?];
        loop {
            match self.tokens.next() {
                Some(",") => arguments.push(self.binary(0)?),
                Some(")") => return Ok(arguments),
                _ => return Err(unreadable("a parenthesis is not closed")),
            }
        }
    }
}

#[test]
fn operators_bind_as_in_python() {
    for (text, expected) in [
        ("a - b - 1e-3 * -2", "subtract(subtract($0, $1), -0.002)"),
        ("a * (1 + 2 * 3) - 1 / 4", "subtract(multiply($0, 7), 0.25)"),
        ("a * 10**-3 + 10**20 + -7 // 2", "add(add(multiply($0, 0.001), 1e20), -4)"),
        ("y=-a ** -b ** 2", "negative(power($0, negative(power($1, 2))))"),
        ("(a > 1) & ~b == abs(a)", "equal(bitwise_and(greater($0, 1), invert($1)), absolute($0))"),
    ] {
        assert_eq!(text.parse::<Formula>().unwrap().expr.to_string(), expected);
    }
    for text in [
        "",
        "1 + 2",
        "a +",
        "a b",
        "(a",
        "(a, b)",
        "0 < a < 1",
        "nope(a)",
        "a = = b",
        "é$",
        "a * (1 / 0)",
    ] {
        assert!(text.parse::<Formula>().is_err(), "{text}");
    }
}
