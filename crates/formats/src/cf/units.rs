//! The spellings of units (journal 304).

use crate::Attributes;

/// The spellings of common units, in lower case and without punctuation or a final `s`.
const SPELLINGS: [&[&str]; 27] = [
    &["m", "meter", "metre"],
    &["km", "kilometer", "kilometre"],
    &["cm", "centimeter", "centimetre"],
    &["mm", "millimeter", "millimetre"],
    &["um", "µm", "micrometer", "micrometre", "micron"],
    &["nm", "nanometer", "nanometre"],
    &["pa", "pascal"],
    &["hpa", "hectopascal", "mb", "mbar", "millibar"],
    &["dbar", "decibar"],
    &["s", "sec", "second"],
    &["min", "minute"],
    &["h", "hr", "hour"],
    &["d", "day"],
    &["yr", "year"],
    &["k", "kelvin", "degk", "degreek", "degreesk", "degreeskelvin"],
    &["degc", "c", "celsiu", "degreec", "degreesc", "degreecelsiu", "degreescelsiu"],
    &["degf", "fahrenheit", "degreef", "degreesf"],
    &["rad", "radian"],
    &["degree", "n", "north", "e", "east", "arcdeg", "arcdegree", "decimaldegree"],
    &["west", "w", "degw", "degwest", "degreew", "degreesw", "degreewest", "degreeswest"],
    // Without its last letter, `degrees_S` is `degrees`.
    &["south", "degsouth", "degrees", "degreesouth", "degreessouth"],
    &["ft", "foot", "feet"],
    &["week", "wk"],
    &["month", "mon"],
    &["%", "percent"],
    &["kg/m3", "kgm-3"],
    &["sigma", "sigmalevel"],
];
/// What writers put for no unit.
const NO_UNITS: [&str; 9] =
    ["", "1", "-", "none", "unknown", "dimensionless", "level", "layer", "index"];

/// The units in `attributes` in one spelling, if there are any.
pub fn spelled_alike(attributes: &Attributes) -> Option<String> {
    let given = attributes.get("units")?.as_str()?.to_lowercase();
    let given =
        given.replace([' ', '_', '^', '*', '[', ']', '(', ')'], "").replace(['°', 'º'], "deg");
    let given = given.trim_end_matches('.');
    let singular = given.strip_suffix('s').filter(|rest| rest.len() > 1).unwrap_or(given);
    if NO_UNITS.contains(&given) || NO_UNITS.contains(&singular) {
        return None;
    }
    let known = SPELLINGS.iter().find(|all| all.contains(&singular)).map(|all| all[0]);
    Some(known.unwrap_or(if given.starts_with("deg") { "degree" } else { singular }).into())
}

/// Whether two texts name the same unit beyond doubt (journal 774). Unlike in [`spelled_alike`], case
/// and spaces count: `Mm` is not `mm`, nor `ms-1` `m s-1`.
pub(crate) fn are_same(ours: &str, theirs: &str) -> bool {
    ours == theirs || factors(ours).is_some_and(|ours| Some(ours) == factors(theirs))
}

/// The sorted factors of a product such as `kg/m^2/s`, each a symbol with its exponent. `None` for
/// anything else, such as a number, brackets, or a product after a `/`.
fn factors(units: &str) -> Option<Vec<(String, i32)>> {
    let (units, mut factors) = (units.replace("**", "").replace('^', ""), Vec::new());
    for (nth, product) in units.split('/').enumerate() {
        let words: Vec<_> =
            product.split([' ', '*', '.']).filter(|word| !word.is_empty()).collect();
        if words.is_empty() || nth > 0 && words.len() > 1 {
            return None;
        }
        for word in words {
            let digits = word.find(|letter: char| letter == '-' || letter.is_ascii_digit());
            let (name, exponent) = word.split_at(digits.unwrap_or(word.len()));
            let exponent: i32 =
                if exponent.is_empty() { 1 } else { exponent.parse::<i8>().ok()?.into() };
            if name.is_empty() || name.contains(['(', ')']) {
                return None;
            }
            factors.push((symbol(name), if nth > 0 { -exponent } else { exponent }));
        }
    }
    factors.sort();
    Some(factors)
}

/// One spelling of the unit `name`. A short one is a symbol already, whose case counts.
fn symbol(name: &str) -> String {
    let plain = name.to_lowercase().replace('_', "").replace(['°', 'º'], "deg");
    let singular = plain.strip_suffix('s').unwrap_or(&plain);
    // `Mbar` is not `mbar`, and the spellings of directions are no units of values.
    let is_word = singular.len() > 2 && (singular != "mbar" || name.starts_with('m'));
    let is_known = |all: &&&[&str]| {
        all.contains(&singular) && !all.contains(&"north") && !all.contains(&"south")
    };
    match (name, SPELLINGS.iter().find(is_known)) {
        ("K", _) => "k",
        ("Pa", _) => "pa",
        // The indices read `C` as Celsius too.
        ("C" | "mb" | "hr", Some(all)) => all[0],
        (_, Some(all)) if is_word => all[0],
        _ => name,
    }
    .into()
}

#[cfg(test)]
mod tests {
    use super::are_same;

    #[test]
    fn only_spellings_of_one_unit_are_the_same() {
        let same = "K=kelvin,Kelvin=degK,degC=°C,C=degrees_Celsius,Pa=pascals,hPa=mb,1=1,%=percent,\
            mm/day=mm d-1,kg m**-2 s**-1=kg/m^2/s,m.s-1=metres/second";
        let different = "K=degC,mm=Mm,mbar=Mbar,m s-1=ms-1,s=S,h=H,m=mm,Pa=hPa,mm/d=mm/s,1=%,K=,\
            kg/m2 s=kg m-2 s-1,kg/m2 s=kg m-2 s,0.1 K=1.0 K,m=m2,degC=degF,degrees=degrees_south,N=E";
        for (pairs, expected) in [(same, true), (different, false)] {
            for (ours, theirs) in pairs.split(',').filter_map(|pair| pair.split_once('=')) {
                assert_eq!(are_same(ours, theirs), expected, "{ours} and {theirs}");
            }
        }
    }
}
