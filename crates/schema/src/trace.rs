//! Finds a type's shape by running its `Deserialize` on a deserialiser that records each call.
//!
//! One run sees one variant of each enum, so there is a further run for each variant that was passed
//! over. `serde-reflection` works alike, but keys types by their bare names: it cannot tell two
//! `Result`s or `Range`s apart, and must be given each nested enum, private ones too.

use std::{any::type_name, collections::BTreeMap};

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer,
    MapAccess, SeqAccess, VariantAccess, Visitor, value::Error,
};

/// Sample values for strings, tried in order, because some types parse theirs. They are an id, a
/// logical plan, a reduction and a path.
const SAMPLES: &[&str] = &[
    "0000000000000001",
    r#"{"version":3,"operators":[{"op":"scan"},{"op":"write","outputs":[{"input":0}]}]}"#,
    "mean",
    "/data",
];

/// The indices of the fields and variants that lead from the root to a value.
type Path = Vec<usize>;
type Names = &'static [&'static str];

/// A line for each value in `T`, indented by its depth.
pub(crate) fn describe<T: DeserializeOwned>() -> String {
    let mut tracer = Tracer { unvisited: vec![Path::new()], ..Tracer::default() };
    while let Some(target) = tracer.unvisited.pop() {
        tracer.target = target;
        while let Err(error) = T::deserialize(&mut tracer) {
            if tracer.types.len() < tracer.last_string_depth && !tracer.target.is_empty() {
                // The variant has been traced, and only a check of the value around it has failed:
                // a call, say, is no expression without the nodes before it.
                tracer.types.clear();
                break;
            }
            let sample = tracer.samples.entry(tracer.last_string.clone()).or_default();
            *sample += 1;
            let inside = tracer.types.last();
            assert!(
                *sample < SAMPLES.len(),
                "cannot trace {inside:?}, and may need a new sample: {error}"
            );
            tracer.types.clear();
            tracer.is_in_recursion = false;
        }
    }
    let line = |(path, shape): (&Path, &String)| {
        let name = tracer.names.get(path).map(|name| format!(" # {name}")).unwrap_or_default();
        format!("{}{shape}{name}\n", " ".repeat(path.len() + 1))
    };
    tracer.shapes.iter().map(line).collect()
}

#[derive(Default)]
struct Tracer {
    shapes: BTreeMap<Path, String>,
    names: BTreeMap<Path, &'static str>,
    /// Variants that no run has entered yet.
    unvisited: Vec<Path>,
    /// The variant that this run is to enter.
    target: Path,
    path: Path,
    /// The index in [`SAMPLES`] to use for each string that has rejected the first sample.
    samples: BTreeMap<Path, usize>,
    last_string: Path,
    /// How many named types enclosed that string.
    last_string_depth: usize,
    /// The named types that enclose the present value.
    types: Vec<&'static str>,
    /// Inside a recursive type nothing is recorded, and values are as small as possible.
    is_in_recursion: bool,
}

impl Tracer {
    /// Records the shape of the current value, and returns whether it was new.
    fn note(&mut self, shape: &str) -> bool {
        !self.is_in_recursion && self.shapes.insert(self.path.clone(), shape.into()).is_none()
    }

    fn child<T>(&mut self, index: usize, names: Names, trace: impl FnOnce(&mut Self) -> T) -> T {
        self.path.push(index);
        if let Some(name) = names.get(index).filter(|_| !self.is_in_recursion) {
            self.names.insert(self.path.clone(), name);
        }
        let value = trace(self);
        self.path.pop();
        value
    }

    /// Traces the named type that the visitor `V` makes.
    fn named<V, T>(
        &mut self,
        trace: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let was_in_recursion = self.is_in_recursion;
        if let Some(levels) = self.types.iter().rev().position(|&name| name == type_name::<V>()) {
            self.note(&format!("the enclosing type, {} up", levels + 1));
            self.is_in_recursion = true;
        }
        self.types.push(type_name::<V>());
        let value = trace(self)?;
        self.types.pop();
        self.is_in_recursion = was_in_recursion;
        Ok(value)
    }

    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        len: usize,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note("tuple");
        visitor.visit_seq(ChildTracer { tracer: self, indices: 0..len, names })
    }

    /// One element of a list, or one entry of a map, which takes `len` values.
    fn elements(&mut self, shape: &str, len: usize) -> ChildTracer<'_> {
        self.note(shape);
        let indices = 0..if self.is_in_recursion { 0 } else { len };
        ChildTracer { tracer: self, indices, names: &[] }
    }

    fn choose_variant(&mut self, variants: usize) -> usize {
        if self.is_in_recursion {
            // Each level tries the next variant, until one does not recurse.
            let levels = self.types.iter().filter(|&name| Some(name) == self.types.last()).count();
            return (levels - 1) % variants;
        }
        if self.note("enum") {
            self.unvisited.extend((1..variants).map(|index| [&self.path[..], &[index]].concat()));
        }
        self.target.strip_prefix(&self.path[..]).and_then(<[_]>::first).copied().unwrap_or(0)
    }
}

macro_rules! primitives {
    ($($method:ident $shape:literal $visit:ident($($sample:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.note($shape);
            visitor.$visit($($sample)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    primitives! {
        deserialize_bool "bool" visit_bool(false);
        deserialize_u8 "u8" visit_u8(1);
        deserialize_u16 "u16" visit_u16(1);
        deserialize_u32 "u32" visit_u32(1);
        deserialize_u64 "u64" visit_u64(1);
        deserialize_u128 "u128" visit_u128(1);
        deserialize_i8 "i8" visit_i8(1);
        deserialize_i16 "i16" visit_i16(1);
        deserialize_i32 "i32" visit_i32(1);
        deserialize_i64 "i64" visit_i64(1);
        deserialize_i128 "i128" visit_i128(1);
        deserialize_f32 "f32" visit_f32(1.0);
        deserialize_f64 "f64" visit_f64(1.0);
        deserialize_char "char" visit_char('1');
        deserialize_bytes "bytes" visit_borrowed_bytes(&[]);
        deserialize_byte_buf "bytes" visit_borrowed_bytes(&[]);
        deserialize_unit "unit" visit_unit();
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("it has no fixed shape"))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("string");
        self.last_string.clone_from(&self.path);
        self.last_string_depth = self.types.len();
        visitor.visit_borrowed_str(SAMPLES[self.samples.get(&self.path).copied().unwrap_or(0)])
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("option");
        if self.is_in_recursion {
            return visitor.visit_none();
        }
        self.child(0, &[], |tracer| visitor.visit_some(tracer))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.elements("list", 1))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.elements("map", 2))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.fields(len, &[], visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named::<V, _>(|tracer| visitor.visit_newtype_struct(tracer))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named::<V, _>(|tracer| tracer.fields(len, &[], visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named::<V, _>(|tracer| tracer.fields(names.len(), names, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named::<V, _>(|tracer| {
            let index = tracer.choose_variant(names.len());
            tracer.child(index, names, |tracer| visitor.visit_enum(VariantTracer { tracer, index }))
        })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct ChildTracer<'a> {
    tracer: &'a mut Tracer,
    indices: std::ops::Range<usize>,
    names: Names,
}

impl<'de> SeqAccess<'de> for ChildTracer<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(index) = self.indices.next() else { return Ok(None) };
        self.tracer.child(index, self.names, |tracer| seed.deserialize(tracer)).map(Some)
    }
}

impl<'de> MapAccess<'de> for ChildTracer<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.next_element_seed(seed)?.ok_or_else(|| Error::custom("a value without a key"))
    }
}

struct VariantTracer<'a> {
    tracer: &'a mut Tracer,
    index: usize,
}

impl<'de> EnumAccess<'de> for VariantTracer<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((
            seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.index as u32))?,
            self,
        ))
    }
}

impl<'de> VariantAccess<'de> for VariantTracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.tracer.note("unit");
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.tracer.fields(len, &[], visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, visitor: V) -> Result<V::Value, Error> {
        self.tracer.fields(names.len(), names, visitor)
    }
}
