//! How much memory a parsed plan takes, which may be dozens of times the length of its text.

use std::io;

use serde::Serialize;
use serde_json::{
    Serializer, Value,
    ser::{CharEscape, Formatter},
};

use super::LogicalPlan;

/// The name of the fields that hold any JSON, and so are kept as trees of [`Value`]s.
const UNTYPED_FIELD: &str = "attributes";
/// The memory for an element of a typed array.
const TYPED_ITEM_BYTES: usize = 16;
/// The memory for any other element, or for a field, with the room that its container keeps spare.
const ITEM_BYTES: usize = size_of::<Value>() * 4 / 3;
/// The memory for a string, apart from its text.
const STRING_BYTES: usize = 32;
/// The memory that an object or an untyped array takes for its first few items.
const CONTAINER_BYTES: usize = 256;

impl LogicalPlan {
    /// About the most memory that the plan takes. It is counted from the plan's JSON, so that no new
    /// field is forgotten.
    pub fn memory_bytes(&self) -> u64 {
        let mut bytes = 0;
        let counter = Counter { bytes: &mut bytes, depth: 0, is_in_key: false, untyped_at: None };
        let mut counting = Serializer::with_formatter(io::sink(), counter);
        self.operators.serialize(&mut counting).expect("operators are plain data");
        (bytes + 2 * self.write().encoding.len() * size_of::<crate::ArrayEncoding>()) as u64
    }
}

/// Adds up the memory for each piece of JSON, in place of writing it.
struct Counter<'a> {
    bytes: &'a mut usize,
    /// How many fields lead to the present value.
    depth: usize,
    is_in_key: bool,
    /// The depth of the untyped field that holds the present value, if one does.
    untyped_at: Option<usize>,
}

impl Counter<'_> {
    #[expect(clippy::unnecessary_wraps, reason = "each method of a formatter returns this")]
    fn add(&mut self, bytes: usize) -> io::Result<()> {
        *self.bytes += bytes;
        Ok(())
    }
}

impl Formatter for Counter<'_> {
    fn begin_string<W: ?Sized>(&mut self, _: &mut W) -> io::Result<()> {
        self.add(STRING_BYTES)
    }

    fn write_string_fragment<W: ?Sized>(&mut self, _: &mut W, text: &str) -> io::Result<()> {
        if self.is_in_key && text == UNTYPED_FIELD {
            self.untyped_at.get_or_insert(self.depth);
        }
        self.add(text.len())
    }

    fn write_char_escape<W: ?Sized>(&mut self, _: &mut W, _: CharEscape) -> io::Result<()> {
        self.add(1)
    }

    fn begin_array<W: ?Sized>(&mut self, _: &mut W) -> io::Result<()> {
        self.add(if self.untyped_at.is_some() { CONTAINER_BYTES } else { 0 })
    }

    fn begin_array_value<W: ?Sized>(&mut self, _: &mut W, _: bool) -> io::Result<()> {
        self.add(if self.untyped_at.is_some() { ITEM_BYTES } else { TYPED_ITEM_BYTES })
    }

    fn begin_object<W: ?Sized>(&mut self, _: &mut W) -> io::Result<()> {
        self.add(CONTAINER_BYTES)
    }

    fn begin_object_key<W: ?Sized>(&mut self, _: &mut W, _: bool) -> io::Result<()> {
        (self.depth, self.is_in_key) = (self.depth + 1, true);
        self.add(ITEM_BYTES)
    }

    fn end_object_key<W: ?Sized>(&mut self, _: &mut W) -> io::Result<()> {
        self.is_in_key = false;
        Ok(())
    }

    fn end_object_value<W: ?Sized>(&mut self, _: &mut W) -> io::Result<()> {
        self.untyped_at.take_if(|depth| *depth == self.depth);
        self.depth -= 1;
        Ok(())
    }
}
