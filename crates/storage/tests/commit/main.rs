//! The commit protocol: one suite, run in memory, on a file system and on a real S3 server.

#![allow(clippy::unwrap_used)]

mod faults;
mod faulty;
mod folders;
mod job;
mod place;
mod protocol;
mod records;
#[path = "../s3_server/mod.rs"]
mod s3_server;
mod stores;

macro_rules! on_every_store {
    ($($module:ident::$test:ident,)*) => {
        on_every_store!(memory: $($module::$test)*);
        on_every_store!(file_system: $($module::$test)*);
        on_every_store!(confined: $($module::$test)*);
        on_every_store!(s3: $($module::$test)*);
    };
    ($store:ident: $($module:ident::$test:ident)*) => {
        mod $store {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
            async fn $test() {
                crate::$module::$test(&crate::place::Ground::$store()).await;
            })*
        }
    };
}

on_every_store! {
    protocol::nothing_is_visible_before_publish,
    protocol::a_resume_reuses_what_is_committed,
    protocol::other_data_and_other_requests_are_refused,
    protocol::racing_requests_have_one_winner,
    protocol::racing_jobs_get_a_generation_each,
    protocol::racing_leaders_agree_on_one_manifest,
    protocol::racing_publishers_and_a_sweep_show_only_final_chunks,
    protocol::a_newer_job_fences_slots_that_it_never_opens,
    protocol::a_late_writer_cannot_change_a_committed_file,
    protocol::a_late_writer_leaves_nothing_in_a_dest_that_was_deleted_and_used_again,
    protocol::a_staged_file_cut_short_is_never_published,
    protocol::a_removed_chunk_is_never_a_success,
    protocol::damage_is_found_and_named,
    protocol::a_file_of_many_parts_arrives_whole,
    protocol::a_streamed_file_is_published_like_any_other,
    protocol::a_stream_that_stops_early_stages_nothing,
    faults::reply_lost_at_every_step,
    faults::job_killed_at_every_step_and_resumed,
    faults::job_killed_at_every_step_and_taken_over,
    faults::leader_killed_at_every_step_and_cancelled,
    faults::leader_paused_at_every_step_and_cancelled,
    faults::leader_paused_at_every_step_and_replaced,
    faults::close_paused_at_every_step_while_a_leader_runs,
    faults::job_paused_at_every_step_and_superseded,
    faults::job_paused_at_every_step_and_dest_wiped,
    faults::withholding_job_paused_at_every_step_and_taken_over,
    faults::withholding_close_paused_at_every_step_and_dest_wiped,
}

/// It tries every pair of steps, which is too many for the slower stores.
#[tokio::test]
async fn late_blank_never_outlasts_the_release_of_its_document() {
    faults::late_blank_never_outlasts_the_release_of_its_document(&place::Ground::memory()).await;
}

#[tokio::test]
async fn a_lost_one_of_very_many_documents_is_named() {
    protocol::a_lost_one_of_very_many_documents_is_named(&place::Ground::memory()).await;
}

#[tokio::test]
async fn a_lost_one_of_a_users_very_many_documents_is_named() {
    protocol::a_lost_one_of_very_many_documents_is_named(&place::Ground::confined()).await;
}
