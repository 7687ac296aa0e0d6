//! The guard that reports a batch to the leader as being read.

use std::sync::Arc;

use tokio::sync::RwLock;

use crate::context::ReportState;

/// A batch is reported as being read for as long as this guard lives. Every frame that is sent
/// without going through the log holds a reference to it.
pub(super) struct InFlightBatch {
    pub batch: u32,
    /// Shared by those frames until they are acknowledged.
    pub sending: Arc<RwLock<()>>,
    report_state: Arc<ReportState>,
}

impl InFlightBatch {
    /// `None` if `batch` is being read already.
    pub fn begin(report_state: &Arc<ReportState>, batch: u32) -> Option<Arc<Self>> {
        let is_new = report_state.pending().reading.insert(batch);
        is_new.then(|| {
            Arc::new(Self { batch, sending: Arc::default(), report_state: report_state.clone() })
        })
    }
}

impl Drop for InFlightBatch {
    fn drop(&mut self) {
        self.report_state.update_now(|pending| pending.reading.remove(&self.batch));
    }
}
