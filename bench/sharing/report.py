"""The figures of a day, and how they are printed."""

import statistics

import numpy as np

from bench.sharing import queue_model
from bench.sharing.blame import StoreLog
from bench.sharing.ideal import ideal_s, needs
from bench.sharing.session import Response, Session
from bench.sharing.traffic import KIND_SHARES, Request, Series

# Which requests each row of the table of waits has.
GROUPS = {
    "all": lambda request: True,
    **{kind: lambda request, kind=kind: request.area.kind == kind for kind in KIND_SHARES},
    **{
        role: lambda request, role=role: request.role == role
        for role in ("single", "burst", "script", "repeat", "long")
    },
}
# An activity is listed if it took this share of a wait.
MIN_LISTED_SHARE = 0.03
SLOWEST_SHARE = 1 / 12


def measure(
    session: Session,
    day: list[Series],
    responses: list[Response],
    began: float,
    earlier: list[Request],
    log: StoreLog,
    alone_s: float,
) -> dict:
    """`responses` are in the order of `day`. The model's figures are each of its best order."""
    archive, rates = session.archive, session.rates
    requests = [response.request for response in responses]
    waits_s = np.array([response.wait_s for response in responses])
    ideals_s = np.array([ideal_s(archive, rates, request) for request in requests])
    model_s = queue_model.waits_in_each_order(archive, rates, day, earlier)
    strict_s = queue_model.waits_in_each_order(archive, rates, day, earlier, is_strict=True)
    strict_p50, strict_p95 = np.percentile(strict_s / ideals_s, [50, 95], axis=1).min(axis=1)

    def compare(belongs, unit_s: np.ndarray, model_unit_s: np.ndarray) -> dict:
        chosen = np.array([belongs(request) for request in requests])
        if not chosen.any():
            return {"count": 0} | dict.fromkeys(("p50", "p95", "model_p50", "model_p95"), np.nan)
        p50, p95 = np.percentile((waits_s / unit_s)[chosen], [50, 95])
        model = np.percentile((model_s / model_unit_s)[:, chosen], [50, 95], axis=1).min(axis=1)
        figures = {"p50": p50, "p95": p95, "model_p50": model[0], "model_p95": model[1]}
        return {"count": int(chosen.sum()), "longest_s": waits_s[chosen].max()} | figures

    waits = {name: compare(belongs, ideals_s, ideals_s) for name, belongs in GROUPS.items()}
    globe_s = ideal_s(archive, rates, Request())
    two_years = compare(lambda request: len(request.years) == 2, alone_s, globe_s)
    kinds, (needed_bytes, needed_steps) = log.by_kind(), needs(archive, requests, earlier)
    asked = sum(counts["requests"] for kind, counts in kinds.items() if kind != "results")
    apart_bytes, apart_steps = np.sum([needs(archive, [one]) for one in requests], axis=0).tolist()
    summary = {
        **{name: waits["all"][name] for name in ("p50", "p95", "model_p50", "model_p95")},
        "strict_model_p50": strict_p50,
        "strict_model_p95": strict_p95,
        **{f"{kind}_{name}": waits[kind][name] for kind in KIND_SHARES for name in ("p50", "p95")},
        "two_year_p95": two_years["p95"],
        "model_two_year_p95": two_years["model_p95"],
        "bytes_over_needed": log.served_bytes / max(1, needed_bytes),
        "requests_per_step": asked / max(1, needed_steps),
        "refused_share": kinds["refused"]["requests"] / asked,
        "longest_repeat_s": waits["repeat"].get("longest_s", np.nan),
        "alone_s": alone_s,
        "alone_over_ideal": alone_s / globe_s,
    }
    return {
        "summary": summary,
        "waits": waits,
        "store": kinds,
        "needed": {"bytes": needed_bytes, "steps": needed_steps},
        "needed_apart": {"bytes": apart_bytes, "steps": apart_steps},
        "requests": [
            explain(response, ideal, log) | {"at_s": response.began - began, "model_s": modelled}
            for response, ideal, modelled in zip(responses, ideals_s, model_s[0], strict=True)
        ],
    }


def explain(response: Response, ideal: float, log: StoreLog) -> dict:
    status = response.status
    return {
        "request": str(response.request),
        "wait_s": response.wait_s,
        "ideal_s": ideal,
        # `time_s` leaves out the client, the submission, and the time under a lost coordinator.
        "time_s": status["time_s"] | {"other": response.wait_s - sum(status["time_s"].values())},
        "from_store": status["input_chunks"] - status["local_cache_hits"],
        "from_local_cache": status["local_cache_hits"],
        "store": log.during(response),
    }


def describe(day: dict) -> str:
    lines = [
        "{build}, seed {seed}, day {day}: {played_s:.0f} s, {lost} at {peak_s:.1f} s. Cores busy "
        "{cores_busy:.0%}, of which the store's server {store_cores:.2f} cores.".format(**day),
        "  wait over ideal   count     p50     p95   the model's p50, p95   longest",
    ]
    row = "{count:7} {p50:7.2f} {p95:7.2f} {model_p50:16.2f} {model_p95:5.2f} {longest_s:7.1f} s"
    lines += [
        f"  {name:15} {row.format(**own)}" for name, own in day["waits"].items() if own["count"]
    ]
    counts = "{requests} ({bytes:.2g} bytes)"
    kinds = (f"{kind} {counts.format(**own)}" for kind, own in day["store"].items())
    need = "{bytes:.3g} bytes of {steps} time steps"
    lines += [
        f"  Asked for: {', '.join(kinds)}.",
        f"  Needed: {need.format(**day['needed'])}. "
        f"If requests shared nothing: {need.format(**day['needed_apart'])}.",
        "  The slowest requests, over their ideals:",
    ]
    slowest = sorted(day["requests"], key=lambda one: -one["wait_s"] / one["ideal_s"])
    slowest = slowest[: 1 + int(SLOWEST_SHARE * len(slowest))]
    lines += [describe_request(request, day["peak_s"]) for request in slowest]
    return "\n".join([*lines, f"  {pairs(day['summary'])}"])


def describe_request(request: dict, peak_s: float) -> str:
    wait_s, at_s = request["wait_s"], request["at_s"]
    times = sorted(request["time_s"].items(), key=lambda item: -item[1])
    parts = [f"{name} {part_s:.1f}" for name, part_s in times if part_s > MIN_LISTED_SHARE * wait_s]
    return (
        "  {ratio:6.1f}  {request}, at {at_s:.1f} s{loss}\n"
        "          {wait_s:.1f} s (ideal {ideal_s:.1f}, model {model_s:.1f}): {parts}. "
        "Reads: {from_store} from the store, {from_local_cache} from caches.\n"
        "          Meanwhile the store used {bytes:.0%} of its bytes and {requests:.0%} of its "
        "requests ({own_bytes:.0%} and {own_requests:.0%} for these chunks, the slowest in "
        "{longest_s:.1f} s), and refused {refused}."
    ).format(
        ratio=wait_s / request["ideal_s"],
        loss=", met the loss" * (at_s < peak_s < at_s + wait_s),
        parts=", ".join(parts),
        **request,
        **request["store"],
    )


def pairs(figures: dict[str, float], prefix: str = "") -> str:
    return " ".join(f"{prefix}{name}={value:.2f}" for name, value in figures.items())


def summary_line(days: list[dict]) -> str:
    """The median of each figure over the last days of all runs, and the same for the baseline."""
    last_days = [day for day in days if day["day"] == days[-1]["day"]]
    words = [f"summary answers_checked={sum(len(day['requests']) for day in days)}"]
    for build, prefix in (("candidate", ""), ("baseline", "baseline_")):
        if runs := [day["summary"] for day in last_days if day["build"] == build]:
            medians = {name: statistics.median(run[name] for run in runs) for name in runs[0]}
            words.append(pairs(medians, prefix))
    return " ".join(words)
