use crate::value::units::*;

section! {
    /// Requests to file systems and object stores.
    pub struct StoreTuning {
        /// How often a read of a source is retried after a transient error. A guess.
        max_read_retries: u32 = 4, 0..=100;
        /// The delay before the first retry of a read. It doubles with each. A guess.
        first_read_retry_delay: Duration = millis(50), millis(1)..=secs(3600);
        /// The delay before the first retry of a request to DEST. It doubles with each. A guess.
        first_commit_retry_delay: Duration = millis(10), millis(1)..=secs(3600);
        /// The longest delay between two retries. A guess.
        max_retry_delay: Duration = secs(2), millis(1)..=secs(3600);
        /// No retry of a request to DEST starts later than this after the first attempt. A guess.
        commit_retry_timeout: Duration = secs(15), millis(1)..=secs(3600);
        /// How long one attempt at a request to DEST may take, apart from its transfer. A guess.
        commit_request_timeout: Duration = secs(30), secs(1)..=secs(3600);
        /// The slowest transfer to or from DEST that does not time out. A guess.
        min_commit_bytes_per_s: u64 = MIB, KIB..=GIB;
        /// How long a write to the result cache may take, apart from its transfer. It is short,
        /// because it delays a job that gains nothing by it. A guess.
        cache_write_timeout: Duration = secs(1), millis(1)..=secs(3600);
        /// How long a read from the result cache may take, apart from its transfer, before it
        /// counts as a miss. A guess.
        cache_read_timeout: Duration = secs(3), millis(1)..=secs(3600);
        /// The slowest transfer to or from the result cache that does not time out. A guess.
        min_cache_bytes_per_s: u64 = 16 * MIB, KIB..=GIB;
        /// How long a node adds nothing to the result cache after it has found the volume full
        /// (journal 047).
        cache_pause_when_full: Duration = secs(60), millis(1)..=secs(3600);
        /// How long writing, removing or counting crash markers may take before it is skipped. A
        /// guess.
        crash_marker_timeout: Duration = secs(2), millis(1)..=secs(3600);
        /// How many HEAD requests one lookup of versions has in flight. A guess.
        concurrent_heads: usize = 64, 1..=1024;
        /// An object of more than twice this size is fetched in concurrent ranges of this size. AWS
        /// advises 8 to 16 MB. A guess.
        range_bytes: u64 = 8 * MIB, 64 * KIB..=GIB;
        /// A page of a listing is requested only if it should show this many wanted keys. It costs
        /// the store about as much as that many HEAD requests (journal 013).
        min_keys_per_listing: usize = 32, 1..=1000;
        /// The most pages of listings that one lookup of versions has in flight (journal 013).
        max_concurrent_listings: usize = 16, 1..=256;
        /// If a page of a listing takes longer than this, its keys are looked up one by one. A
        /// guess.
        listing_timeout: Duration = secs(3), millis(1)..=secs(3600);
        /// The share of requests that may be sent twice. The store should serve at most 1.05 times
        /// the input. A guess.
        max_hedged_share: f64 = 0.03, 0.0..=1.0;
        /// The size of the token bucket that hedged requests draw on. A guess.
        max_hedge_tokens: f64 = 16.0, 0.0..=1000.0;
        /// The hedged requests that a new process may send before it has earned any. A guess.
        initial_hedge_tokens: f64 = 4.0, 0.0..=1000.0;
        /// Added to the delay after which a request is hedged, so that jitter or a busy CPU causes
        /// no hedges. A guess.
        hedge_margin: Duration = millis(100), millis(1)..=secs(3600);
        /// The delay after which a request is hedged, until a response has been timed. It includes
        /// connecting. A guess.
        initial_hedge_delay: Duration = millis(300), millis(1)..=secs(3600);
        /// The most copies of one hedged request that are in flight. A guess.
        max_request_copies: usize = 3, 1..=16;
        /// The longest random delay after a first "slow down" response. It doubles with each. A
        /// guess.
        first_throttle_delay: Duration = millis(50), millis(1)..=secs(3600);
        /// The longest delay after any "slow down" response. A guess.
        max_throttle_delay: Duration = secs(1), millis(1)..=secs(3600);
        /// A store that has served no read for this long is down, not busy. Its "slow down"
        /// responses then count as errors. A guess.
        throttle_timeout: Duration = secs(3), millis(1)..=secs(3600);
        /// How many response bodies may be arriving at once for each core. S3 gives a connection
        /// about 80 MB/s, and a core decodes about 500 MB/s of stored bytes. A guess.
        transfers_per_core: u32 = 6, 1..=256;
        /// A response that takes longer to begin has been queued, so the request window shrinks. A
        /// guess.
        max_store_latency: Duration = millis(500), millis(1)..=secs(3600);
        /// If responses take this many times as long to begin as the fastest did, they are in a
        /// queue, so the request window shrinks (journal 053). The factor itself is a guess.
        max_delay_factor: f64 = 4.0, 1.0..=1_000_000.0;
        /// The share of the request window that is left after a "slow down" response. A guess.
        throttle_window_factor: f64 = 0.7, 0.1..=1.0;
        /// For this long after a "slow down" response, the request window grows additively and may
        /// stay below its usual minimum. A guess.
        throttle_recovery_time: Duration = secs(5), millis(1)..=secs(3600);
        /// A request window that has been idle for this long starts again from its minimum. A
        /// guess.
        window_idle_timeout: Duration = secs(1), millis(1)..=secs(3600);
        /// One fetch of input chunks has as many requests in flight as fit in this much heap, and
        /// at least one. A guess.
        max_fetch_heap_bytes: u64 = 32 * MIB, MIB..=GIB;
        /// The memory in which a reader keeps the indexes of Zarr shards. It always keeps one. A
        /// guess.
        shard_index_cache_bytes: u64 = 4 * MIB, 0..=GIB;
        /// How many arrays' metadata the planner reads at once. A guess.
        concurrent_metadata_reads: usize = 32, 1..=1024;
        /// A source that seems redefined is read again after this long, because an append may have
        /// left a file half written (journal 031).
        source_recheck_delay: Duration = millis(500), millis(1)..=secs(3600);
        /// The largest object that S3 is asked to copy by itself, which is S3's own limit. A larger
        /// one is read and written again in parts (journal 056).
        max_server_copy_bytes: u64 = 5 * GIB, 8 * MIB..=5 * GIB;
        /// How many requests one step of the commit protocol keeps in flight to DEST. A guess.
        concurrent_commit_requests: usize = 64, 1..=1024;
        /// How many parts of one multipart upload are sent at once. A guess.
        concurrent_upload_parts: usize = 4, 1..=64;
        /// How many files one bulk delete removes from a folder at once. A guess.
        concurrent_deletes: usize = 16, 1..=1024;
        /// How many crash markers a leader reads at once. A guess.
        concurrent_marker_reads: usize = 32, 1..=1024;
        /// How many coordinates the planner reads at once. Each is held in memory whole. A guess.
        concurrent_coordinate_reads: usize = 4, 1..=64;
        /// The longest pause between the S3 client's own retries of one request. A guess.
        s3_max_backoff: Duration = secs(3), millis(1)..=secs(3600);
        /// How often the S3 client retries one request by itself. A guess.
        s3_max_retries: usize = 10, 0..=100;
        /// How long the S3 client retries one request by itself. A guess.
        s3_retry_timeout: Duration = secs(15), millis(1)..=secs(3600);
    }
}
