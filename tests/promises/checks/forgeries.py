"""Mutations of a true record, one or more for each promise, to show that the checker can fail."""

from promises.checks import access, chunks, cluster, costs, evidence, inputs, jobs
from promises.record import Record

FORGERIES = []


def breaks(promise):
    def register(forge):
        FORGERIES.append((forge, promise))
        return forge

    return register


def with_one_answer(record: Record, events: list[dict]) -> list[dict]:
    return [event for event in events if record.all("dest", dest=event["dest"])]


def a_success(record: Record) -> dict:
    calls = with_one_answer(record, record.all("call"))
    return next(call for call in calls if evidence.state(call) == "committed")


def a_whole_result(record: Record) -> dict:
    return with_one_answer(record, record.all("look", occasion="committed"))[0]


def a_chunk(record: Record) -> dict:
    return next(iter(a_whole_result(record)["chunks"].values()))


def corrupt(record: Record, dest: str, wrong: dict):
    for look in record.all("look", dest=dest):
        look["chunks"] |= wrong


def a_node(record: Record) -> dict:
    return record.all("node", last=True)[0]


@breaks(chunks.a_chunk_is_absent_or_whole)
def half_written_chunk(record):
    a_chunk(record)["values"] = "unreadable: the stream ends early"


@breaks(chunks.a_chunk_is_absent_or_whole)
def absent_chunk_that_reads_as_zeros(record):
    a_whole_result(record)["gaps"]["t2m/c/0/0/0"] = "the digest of zeros"


@breaks(chunks.no_chunk_before_its_manifest)
def chunks_published_first(record):
    a_whole_result(record)["manifests"].popitem()


@breaks(chunks.the_same_bytes_whatever_happens)
def same_values_in_other_bytes(record):
    a_chunk(record)["bytes"] = "another digest"


@breaks(chunks.every_element_counts_once)
def one_value_counted_twice(record):
    a_success(record)["report"]["valid_elements"] += 1


@breaks(chunks.every_element_counts_once)
def wrong_even_without_faults(record):
    record.all("reference")[0]["cells_unlike_numpy"].append([3, 4])


@breaks(chunks.success_means_complete)
def success_with_a_chunk_missing(record):
    for look in record.all("look", dest=a_success(record)["dest"]):
        look["chunks"] = dict(sorted(look["chunks"].items())[1:])


@breaks(chunks.what_is_committed_stays)
def chunk_lost_after_success(record):
    record.all("look", dest=a_success(record)["dest"], occasion="last")[0]["chunks"].popitem()


@breaks(jobs.progress_is_never_overstated)
def successor_counts_a_manifest_twice(record):
    a_success(record)["report"]["sub_shuffles_committed"] += 1


@breaks(costs.a_slice_costs_a_slice)
def whole_source_read(record):
    record.all("reference")[0]["report"]["input_chunks"] *= 15


@breaks(costs.nothing_committed_is_redone)
def resumed_from_the_start(record):
    for call in record.all("call", verb="run"):
        call["report"]["sub_shuffles_reused"] = 0


@breaks(costs.memory_stays_within_its_budget)
def a_byte_too_much_memory(record):
    node = a_node(record)
    node["peak_memory_bytes"] = node["memory_budget_bytes"] + costs.IDLE_NODE_BYTES + 1


@breaks(costs.children_count_against_the_budget)
def child_beside_a_large_nodes_budget(record):
    budget = 240 * 2**20
    taken = budget + costs.IDLE_NODE_BYTES + 1
    a_node(record).update(memory_budget_bytes=budget, peak_with_children_bytes=taken)


@breaks(costs.children_count_against_the_budget)
def child_beside_a_small_nodes_budget(record):
    node = a_node(record)
    allowed = node["memory_budget_bytes"] + costs.IDLE_NODE_BYTES
    node["peak_with_children_bytes"] = allowed + 1


@breaks(costs.no_planner_outlives_the_jobs)
def planner_left_running(record):
    a_node(record)["children"] = 1


@breaks(costs.scratch_stays_within_its_budget)
def a_byte_too_much_scratch(record):
    node = a_node(record)
    node["peak_scratch_bytes"] = node["scratch_budget_bytes"] + 1


@breaks(costs.scratch_stays_within_its_budget)
def a_byte_too_much_local_cache(record):
    node = a_node(record)
    node["peak_local_cache_bytes"] = node["local_cache_budget_bytes"] + 1


@breaks(costs.spill_is_freed)
def spill_left_behind(record):
    a_node(record)["scratch_bytes"] = 4096


@breaks(chunks.abandoned_staging_is_removed)
def staging_left_behind(record):
    record.all("look", dest=a_success(record)["dest"])[-1]["staged"].append("a file")


@breaks(jobs.faults_cost_only_time)
def acknowledged_job_forgotten(record):
    call = with_one_answer(record, record.all("call", verb="wait"))[0]
    call["report"] = {"state": "failed", "error": "no such job"}


@breaks(jobs.faults_cost_only_time)
def client_that_hangs(record):
    a_success(record).update(status=-9, report={})


@breaks(jobs.a_job_stays_what_it_was)
def successor_plans_otherwise(record):
    calls = max(record.histories(), key=len)
    calls[-1]["report"]["sub_shuffles"] += 1


@breaks(jobs.a_late_cancel_is_too_late)
def cancelled_with_everything_committed(record):
    a_success(record)["report"]["state"] = "cancelled"


@breaks(jobs.nothing_commits_after_the_end)
def zombie_commits_after_a_cancel(record):
    looks = next(looks for _, looks in evidence.stops(record) if len(looks) > 1)
    looks[-1]["manifests"]["a late one"] = []


@breaks(jobs.a_stopped_job_says_what_is_committed)
def cancel_claims_too_much(record):
    call, _ = next(evidence.stops(record))
    call["report"]["sub_shuffles_committed"] += 1


@breaks(jobs.the_exit_status_gives_the_final_state)
def cancel_passes_for_a_refusal(record):
    call, _ = next(evidence.stops(record))
    call["status"] = 2


@breaks(jobs.a_refusal_writes_nothing)
def refusal_leaves_a_file(record):
    record.all("look", dest=record.all("call", status=2)[0]["dest"])[-1]["files"] = 1


@breaks(inputs.a_copy_has_the_same_bytes)
def damaged_cache_copied(record):
    ends = (end for end, _ in evidence.first_jobs(record, record.all("dest")))
    copy = next(filter(evidence.is_a_copy, ends))
    corrupt(record, copy["dest"], {"t2m/c/0/0/0": {"bytes": "flipped", "values": "flipped"}})


@breaks(inputs.reuse_is_never_stale)
def answer_from_before_the_revision(record):
    draft = record.all("reference", work="draft")[0]
    corrupt(record, record.all("dest", work="revised")[0]["dest"], draft["chunks"])


@breaks(inputs.reuse_is_never_stale)
def only_another_year_was_cached(record):
    for end, _ in evidence.first_jobs(record, record.all("dest", work="draft")):
        end["report"]["sub_shuffles_reused"] = 1


@breaks(inputs.a_cancel_harms_no_other_job)
def follower_cancelled_with_its_maker(record):
    for call in record.all("call", dest=record.all("deserted")[0]["dest"], verb="wait"):
        call["report"]["state"] = "cancelled"


@breaks(inputs.an_append_changes_no_job)
def append_fails_a_job(record):
    end, _ = next(evidence.first_jobs(record, record.all("appended")))
    end["report"]["state"] = "failed"


@breaks(inputs.an_append_changes_no_job)
def successor_takes_in_the_append(record):
    a_year_more = {"t2m/c/3/0/0": {"bytes": "appended", "values": "appended"}}
    corrupt(record, record.all("appended")[0]["dest"], a_year_more)


@breaks(inputs.a_new_meaning_fails_the_job)
def new_values_read_in_the_old_unit(record):
    new = record.all("reference", work="relived")[0]
    corrupt(record, record.all("redefined")[0]["dest"], new["chunks"])


@breaks(inputs.a_new_meaning_fails_the_job)
def failure_that_blames_something_else(record):
    for end, _ in evidence.first_jobs(record, record.all("redefined")):
        end["report"]["error"] = "no node is left"


@breaks(inputs.a_new_meaning_fails_the_job)
def failure_of_another_kind_that_speaks_of_a_change(record):
    for end, _ in evidence.first_jobs(record, record.all("redefined")):
        end["report"] |= {"state": "failed", "failure": {"kind": "store_failed"}}
        end["report"]["error"] = "the source does not answer, so it may have changed"


@breaks(inputs.a_replaced_chunk_is_used_or_not)
def tiles_of_both_versions(record):
    mixed = {"t2m/c/2/0/0": {"bytes": "neither", "values": "neither"}}
    corrupt(record, record.all("replaced")[0]["dest"], mixed)


@breaks(access.users_do_only_what_they_may)
def stranger_cancels_a_job(record):
    record.all("trespass", attempt="cancel")[0].update(status=0, report={"state": "cancelled"})


@breaks(access.users_do_only_what_they_may)
def revoked_token_works_after_a_failover(record):
    record.all("trespass", attempt="revoked")[-1].update(status=0, report={"state": "committed"})


@breaks(access.users_do_only_what_they_may)
def job_becomes_the_operators(record):
    a_success(record)["report"]["user"] = "operator"


@breaks(access.users_see_only_their_own_locations)
def fault_names_a_dest(record):
    record.all("peek")[0]["report"]["faults"] = [record.all("dest")[0]["url"]]


@breaks(chunks.metadata_is_complete_before_any_chunk)
def successor_writes_other_labels(record):
    a_whole_result(record)["frame"]["time/c.0"] = "another digest"


@breaks(chunks.metadata_is_complete_before_any_chunk)
def chunks_before_the_groups_metadata(record):
    del a_whole_result(record)["frame"]["zarr.json"]


@breaks(chunks.verify_tells_what_is_there)
def verify_passes_a_cancelled_job(record):
    for verify in record.all("verify", after="cancelled"):
        verify["status"], verify["report"]["complete"] = 0, True


@breaks(chunks.verify_tells_what_is_there)
def one_element_read_but_not_received(record):
    for verify in record.all("verify", dest=a_success(record)["dest"]):
        verify["report"]["counts"]["received"] -= 1


@breaks(chunks.a_dest_holds_one_request)
def another_request_overwrites(record):
    record.all("trespass", attempt="overwrite")[0]["report"] = {"state": "committed"}


@breaks(chunks.a_dest_holds_one_request)
def both_rivals_commit(record):
    for entry in record.all("entry"):
        entry["report"]["state"] = "committed"


@breaks(inputs.a_bad_chunk_fails_the_job_until_it_is_restored)
def missing_chunk_read_as_nan(record):
    dest = record.all("chunk_damaged", flaw="missing")[0]["dest"]
    record.all("call", dest=dest)[0]["report"]["state"] = "committed"


@breaks(jobs.faults_cost_only_time)
def restored_chunk_still_blamed(record):
    before, after = record.all("call", dest=record.all("chunk_damaged")[0]["dest"])
    after["report"] = before["report"]


@breaks(jobs.a_job_outlives_its_user)
def interrupted_wait_cancels_its_job(record):
    dest = record.all("abandoned", in_time=True)[0]["dest"]
    record.all("call", dest=dest)[-1]["report"]["state"] = "cancelled"


@breaks(jobs.a_job_ends_with_its_users_access)
def revoked_users_jobs_go_on(record):
    for dismissal in record.all("dismissed"):
        for call in record.all("call", dest=dismissal["dest"], verb="wait"):
            call["report"]["state"] = "committed"


@breaks(costs.the_plan_depends_on_the_request_alone)
def fewer_nodes_plan_to_read_more(record):
    a_success(record)["report"]["bytes_planned"] *= 2


@breaks(cluster.a_final_status_is_kept)
def cancel_forgotten_by_a_successor(record):
    for recalled in record.all("recalled"):
        if evidence.state(recalled) == "cancelled":
            recalled["report"]["state"] = "queued"


@breaks(cluster.status_shows_just_the_open_jobs)
def coordinator_answers_before_reading_the_jobs(record):
    for status in record.all("status"):
        status["jobs"].clear()


@breaks(cluster.status_shows_just_the_open_jobs)
def ended_job_comes_back(record):
    """Uses the last job to commit: a job is watched only until its request is repeated."""
    *_, success = (call for call in record.all("call") if evidence.state(call) == "committed")
    *_, last = (status for status in record.all("status") if status["coordinator"])
    last["jobs"][success["report"]["id"]] = 0


@breaks(cluster.the_cluster_heals)
def woken_node_never_joins_again(record):
    for status in record.all("status"):
        del status["pids"][:1]


@breaks(cluster.the_cluster_heals)
def every_node_stays_a_coordinator(record):
    """Adds a node, since a coordinator that has just taken over may know of no other."""
    for scrape in record.all("metrics"):
        scrape["pages"]["a deposed node"] = {}
        for page in scrape["pages"].values():
            page["gridshift_node_coordinates"] = 1


@breaks(access.metrics_name_nobody)
def a_series_for_each_user(record):
    record.all("metrics")[0]["pages"]["a node"] = {'gridshift_jobs{user="user0"}': 1}


@breaks(cluster.the_record_is_whole)
def nodes_all_on_loopback(record):
    for status in record.all("status"):
        status["addresses"] = ["127.0.0.1:7000"]


@breaks(cluster.the_record_is_whole)
def cache_always_empty(record):
    for cache in record.all("cache"):
        cache["files"] = 0


@breaks(cluster.the_record_is_whole)
def fault_after_all_the_jobs(record):
    record.all("fault")[0]["at"] = record.events[-1]["at"]
