//! The name by which an update finds a sub-shuffle's earlier manifest (journal 1560).

use gridshift_formats::SourceArray;
use gridshift_storage::Sha256;

use crate::Task;

impl Task {
    /// Equal for two tasks only if, from the same inputs, they put the same files at the same keys. `None`
    /// if the task calls a function without a version, whose results no other job may keep.
    pub fn manifest_recipe(&self) -> Option<u128> {
        let mut task = self.clone();
        if let Some(function) = &mut task.pipeline.program.function {
            function.code.version.as_ref()?;
            function.code = function.code.identity();
        }
        let mut series = Vec::new();
        task.arrays.clear();
        for (number, array) in self.arrays.iter().enumerate() {
            // An operand that is made from the labels grows with the source, so only its used values count.
            if let SourceArray::Literal(literal) = array
                && let Some((len, used)) =
                    task.pipeline.take_series(number, &self.sub_shuffle.region())
            {
                series.push(literal.hash_part(len, &used));
            // The pipeline names an intermediate array, wherever DEST lies, and its versions are checksums.
            } else if !matches!(array, SourceArray::Intermediate(_)) {
                task.arrays.push(array.clone());
            }
        }
        let tables = task.pipeline.take_tables(&self.sub_shuffle.input_region());
        let mut hasher = Sha256::default();
        hasher.update(
            &postcard::to_stdvec(&(task.recipe(), tables, series)).expect("a task is plain data"),
        );
        for shard in (0..self.sub_shuffle.shards()).map(|shard| self.sub_shuffle.shard(shard)) {
            for field in 0..self.pipeline.program.outputs.len() {
                hasher.update(self.encoder.key(field, &shard).as_bytes());
                hasher.update(&[0]);
            }
        }
        Some(hasher.finish())
    }
}
