//! Puts together the reader of one input of a pipeline.

use std::{slice, sync::Arc};

use gridshift_grid::Region;
use gridshift_plan::{AbsentChunks, Origin, PipelineInput};

use crate::{
    MappedSource, Result, Source, SourceArray, concat::ConcatSource, range_check::RangeCheck,
    view::ViewSource,
};

/// The source of the chunks of `input`, for a task that selects the stage's region `selected`, and
/// whose input chunks make up `read`. It takes one of `arrays` for each leaf, which `open` opens.
pub fn open_input(
    input: &PipelineInput,
    (selected, read): (&Region, &Region),
    arrays: &mut slice::Iter<SourceArray>,
    open: &impl Fn(&SourceArray, AbsentChunks) -> Result<Arc<dyn Source>>,
) -> Result<Arc<dyn Source>> {
    let Origin::Concat(concatenation) = &input.origin else {
        let array = arrays.next().expect("a task has an array for each leaf");
        let source = ViewSource::wrap(open(array, input.absent_chunks)?, input);
        return Ok(RangeCheck::wrap(source, array, input, || selected.clone()));
    };
    let mut parts = Vec::new();
    for (part, chunks) in input.parts_in(read) {
        let regions = (&chunks.region, &chunks.region);
        let sources = part.inputs.iter().map(|input| open_input(input, regions, arrays, open));
        let sources = sources.collect::<Result<_>>()?;
        let source = MappedSource::of_part(part, &chunks, &input.encoding, sources)?;
        parts.push((part.indices.clone(), source));
    }
    Ok(ViewSource::wrap(Arc::new(ConcatSource::new(concatenation, parts)), input))
}
