//! From the codecs in Zarr metadata to a [`CodecPipeline`].
//!
//! ```text
//!   metadata ── normalize ──► what zarrs can parse ── pipeline ──► steps from `codec::find`
//! ```
//!
//! Nothing here changes when a codec is added to `codec::find`. Array codecs other than `transpose`
//! and `bytes` are left to zarrs.

mod fallback;
mod normalize;
mod plugin;

use std::borrow::Cow;

use serde_json::Value;
use zarrs::array::{CodecChain, CodecMetadataOptions, CodecTraits, DataType};

pub(super) use self::normalize::normalize;
use self::{fallback::ZarrsFallback, plugin::CodecPlugin};
use crate::codec::{self, CodecPipeline, CodecStep};

/// The pipeline that undoes `chain` for chunks of `rank` dimensions, or why there is none.
pub(super) fn pipeline(
    chain: &CodecChain,
    data_type: &DataType,
    rank: usize,
) -> Result<CodecPipeline, String> {
    let element_bytes = data_type.fixed_size().ok_or("it does not hold numbers")?;
    let compressors =
        chain.bytes_to_bytes_codecs().iter().map(|codec| match codec.as_any().downcast_ref() {
            Some(CodecPlugin { step, .. }) => Ok(step.clone()),
            None => codec::find(
                name(&**codec).trim_start_matches("numcodecs."),
                &configuration(&**codec),
            ),
        });
    let mut steps = compressors.collect::<Result<Vec<_>, _>>()?;
    let serializer = chain.array_to_bytes_codec().as_ref();
    let Some(stored_axes) = stored_axes(chain, rank)?.filter(|_| name(serializer) == "bytes")
    else {
        steps.insert(0, CodecStep::of(ZarrsFallback::new(chain, data_type)?));
        return CodecPipeline::new(steps, Vec::new(), element_bytes, false);
    };
    let foreign_order = if cfg!(target_endian = "little") { "big" } else { "little" };
    let is_byte_swapped = configuration(serializer)["endian"] == foreign_order;
    CodecPipeline::new(steps, stored_axes, element_bytes, is_byte_swapped)
}

/// The axis of a chunk that each stored axis is, after all `transpose` codecs. `None` if another
/// codec rearranges or changes the elements.
fn stored_axes(chain: &CodecChain, rank: usize) -> Result<Option<Vec<usize>>, String> {
    let mut axes: Vec<usize> = (0..rank).collect();
    for codec in chain.array_to_array_codecs() {
        match name(codec.as_ref()).as_ref() {
            // Rounding changed the values as they were written, and leaves nothing to undo.
            "bitround" => {}
            "transpose" => {
                let order = configuration(codec.as_ref())["order"].take();
                let order: Vec<usize> = serde_json::from_value(order).unwrap_or_default();
                if order.len() != rank {
                    return Err("its transpose codec has another number of dimensions".into());
                }
                axes = order.iter().map(|&axis| axes[axis]).collect();
            }
            _ => return Ok(None),
        }
    }
    Ok(Some(axes))
}

fn name(codec: &dyn CodecTraits) -> Cow<'static, str> {
    codec.name_v3().unwrap_or_default()
}

/// The codec's settings, as Zarr v3 spells them.
pub(super) fn configuration(codec: &dyn CodecTraits) -> Value {
    let configuration = codec.configuration_v3(&CodecMetadataOptions::default());
    Value::Object(configuration.unwrap_or_default().into())
}
