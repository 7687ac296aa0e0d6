//! Making a sub-shuffle's task from its job's plan. The coordinator does so for each attempt, and a
//! leader for the earlier sub-shuffles whose inputs it checks again (journal 410).

use bytes::Bytes;
use gridshift_formats::{IntermediateArray, ResultEncoder, SourceArray};
use gridshift_grid::{Region, Shared};
use gridshift_plan::{Origin, PhysicalPlan, PipelineInput, SubShuffle};
use gridshift_storage::{Claim, Location};
use serde::{Deserialize, Serialize};

use crate::Task;

/// The array of each leaf of a stage's pipeline that lies in the source.
pub type StageArrays = Vec<Option<SourceArray>>;

/// A plan, with the source's arrays for each of its stages.
#[derive(Serialize, Deserialize)]
pub struct TaskPlan {
    /// The stages and their sub-shuffles.
    pub physical: PhysicalPlan,
    /// The arrays of each stage.
    pub arrays: Vec<StageArrays>,
}

/// What a leader makes the tasks of earlier stages from: an encoded [`TaskPlan`], without the values
/// of its literals. Those tasks could be hundreds, and each as large as the plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upstream(Shared<Bytes>);

impl Upstream {
    pub(crate) fn decode(&self) -> TaskPlan {
        postcard::from_bytes(&self.0).expect("the coordinator speaks this node's protocol")
    }
}

impl TaskPlan {
    /// The plan, for leaders that check the inputs of earlier stages.
    pub fn upstream(&self) -> Upstream {
        let mut arrays = self.arrays.clone();
        arrays.iter_mut().flatten().flatten().for_each(SourceArray::drop_values);
        let encoded = postcard::to_stdvec(&(&self.physical, arrays)).expect("plans are plain data");
        Upstream(Bytes::from(encoded.into_boxed_slice()).into())
    }

    /// The task of `sub_shuffle`, without its [`Task::upstream`]. Earlier stages' outputs lie in the
    /// DEST that the job has `claimed`.
    pub fn task(&self, sub_shuffle: SubShuffle, claimed: Option<(&Location, Claim)>) -> Task {
        let pipeline = self.physical.pipeline_of(&sub_shuffle);
        let selected = pipeline.source_region(&sub_shuffle.region());
        let read = pipeline.source_region(&sub_shuffle.input_region());
        let leaves = self.physical.stage_of(&sub_shuffle).pipeline.leaves_in(&read);
        let arrays = leaves.iter().map(|leaf| match &self.arrays[sub_shuffle.stage][leaf.number] {
            Some(array) => {
                array.clone().for_task(leaf.input, leaf.reading(&selected), leaf.reading(&read))
            }
            None => self.intermediate(leaf.input, leaf.reading(&read), claimed),
        });
        let (arrays, encoder) =
            (arrays.collect(), ResultEncoder::new(&self.physical, &sub_shuffle));
        Task { sub_shuffle, pipeline, arrays, encoder, upstream: None }
    }

    /// What the region `read` needs of `input`, which is an earlier stage's output.
    fn intermediate(
        &self,
        input: &PipelineInput,
        read: &Region,
        claimed: Option<(&Location, Claim)>,
    ) -> SourceArray {
        let (&Origin::Stage { stage, output }, Some(writers)) =
            (&input.origin, self.physical.writers_of(input, read))
        else {
            unreachable!("every input in the source has an array")
        };
        // An estimate has no DEST and reads nothing, so any location will do.
        let source = self.arrays[0][0].as_ref().expect("the first stage reads only the source");
        let (dest, claim) = claimed.unzip();
        let dest = dest.unwrap_or(source.location());
        let read = input.stored_region(read);
        let array =
            IntermediateArray::new(&self.physical, (stage, output), (&read, writers), dest, claim);
        SourceArray::Intermediate(Box::new(array))
    }
}
