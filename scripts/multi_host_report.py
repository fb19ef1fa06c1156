"""The tables of scripts/multi-host."""
import collections
import json
import math
import tarfile
from pathlib import Path

Counters = collections.Counter[str]


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(int(fraction * len(values)), len(values) - 1)] if values else float("nan")


def describe_spread(values: list[float]) -> str:
    return " / ".join(f"{get_quantile(values, fraction):.1f}" for fraction in (0.5, 0.9, 1))


def list_latencies(records: list[dict], class_name: str, key: str) -> list[float]:
    return [record["report"]["latencies"][class_name][key] for record in records if class_name in record["report"].get("latencies", {})]


def summarize_run(records: list[dict]) -> str:
    rate, read_rate = (sum(record["report"].get(key, 0) for record in records) for key in ("transactions_per_second", "reads_per_second"))
    cores = sum(compute_rate(record, "node:user", "node:kernel") for record in records if "delta" in record)
    medians = [f"{name} {get_quantile(list_latencies(records, name, 'p50_ms'), 0.5):.0f}/{get_quantile(list_latencies(records, name, 'p99_ms'), 0.5):.0f}" for name in ("local", "local_read")]
    return f"hosts {len(records)} tps {rate:.0f} reads {read_rate:.0f} us {1e6 * cores / max(rate, 1):.0f} " + " ".join(medians)


def compute_rate(record: dict, *keys: str) -> float:
    return sum(record["delta"].get(key, 0) for key in keys) / record["delta"]["seconds"]


def describe_cores(records: list[dict]) -> str:
    """Returns the percentages of these machines' cores. `other` is the rest of the busy time, such as the network's tunnels."""
    cores = sum(record["cores"] for record in records)
    groups = {"node": ["node:user"], "node in the kernel": ["node:kernel"], "driver": ["driver"], "stolen": ["machine:steal"], "disk wait": ["machine:iowait"], "idle": ["machine:idle"]}
    shares = {name: 100 * sum(compute_rate(record, *keys) for record in records) / cores for name, keys in groups.items()}
    return ", ".join(f"{name} {share:.0f}" for name, share in {**shares, "other": 100 - sum(shares.values())}.items())


def print_report(directory: Path) -> None:
    print("load, s (half / 90% / last):", describe_spread([host["seconds"] for host in json.loads((directory / "load.json").read_text())]))
    for path in sorted(directory.glob("*.records")):
        all_records = json.loads(path.read_text())
        print(f"\n== {path.stem}: {summarize_run(all_records)}")
        merged = json.loads(path.with_suffix(".report").read_text() or "{}")
        for name, latency in merged.get("latencies", {}).items():
            print(f"{name}, ms: p50 {latency['p50_ms']:.1f} p99 {latency['p99_ms']:.0f}; p50 by host {describe_spread(list_latencies(all_records, name, 'p50_ms'))};"
                  f" p99 by host {describe_spread(list_latencies(all_records, name, 'p99_ms'))}")
        print(*(f"{key}: {merged.get(key)}" for key in ("transactions", "reads", "foreign_lag", "resolved_share", "latency_limits_met", "bottleneck")), sep="\n")
        records = sorted((record for record in all_records if "delta" in record and record["report"]), key=lambda record: list_latencies([record], "local", "p99_ms"))
        fast_count = int(0.9 * len(records))
        print("% of cores, first 90% by local p99:", describe_cores(records[:fast_count]))
        print("% of cores, last 10%:", describe_cores(records[fast_count:]), "|", *(record["node"] for record in records[fast_count:]))
        total: Counters = collections.Counter()
        for record in records:
            total.update({key: compute_rate(record, key) for key in record["delta"]})
        for stage in sorted({key.split(":")[1] for key in total if key.startswith("request_wait_seconds_sum")}):
            waits = [1000 * compute_rate(record, f"request_wait_seconds_sum:{stage}") / count for record in records if (count := compute_rate(record, f"request_wait_seconds_count:{stage}"))]
            print(f"wait for {stage}, mean ms by host: {describe_spread(waits)}; {total[f'request_wait_seconds_count:{stage}']:.0f} a second")
        for stage in sorted({key.split(":")[-1] for key in total if key.startswith("stage_busy_seconds_total")}):
            busy = [100 * max((compute_rate(record, key) for key in record["delta"] if key.startswith("stage_busy") and key.endswith(":" + stage)), default=0) for record in records]
            print(f"{stage} busy, % by host: {describe_spread(busy)} ({records[busy.index(max(busy))]['node']})")
        commits = max(total["commits_total"], 1)
        print("for a commit:", *(f"{key} {total[key + '_total'] / commits:.3f}" for key in ("resolved_commits", "repaired_commits", "validated_commits", "peer_writes", "wan_sent_bytes")))
        print("replayed, % of commits:", *(f"{key.split(':')[1]} {100 * count / commits:.2f}" for key, count in total.items() if key.startswith("replayed_commits_total:")))
        messages = sorted(((count / commits, key.split(":")[1]) for key, count in total.items() if key.startswith("sent_messages_total:")), reverse=True)
        print(f"messages for a commit: {sum(count for count, _ in messages):.1f}; by kind", *(f"{kind}={count:.2f}" for count, kind in messages[:10]))


def find_backlog_peaks(records: list[dict], region: str) -> dict[str, Counters]:
    """Returns the highest values of any node, by 5 s and by group. The group `others` leaves out their lag behind region."""
    peaks: dict[str, Counters] = collections.defaultdict(collections.Counter)
    for record in records:
        group = region if record["node"].startswith(region + "-") else "others"
        for sample in record["backlog"]:
            peak = peaks[f"{int(sample['time']) // 5 * 5} {group}"]
            for key, value in sample.items():
                name = "lag behind " + region if key == "home_lag_seconds:" + region and group == "others" else key.split(":")[0]
                if not math.isnan(value):
                    peak[name] = max(peak[name], value)
    return peaks


def print_timeline(archive_path: Path, region: str) -> None:
    counts: Counters = collections.Counter()
    histograms: dict[str, collections.Counter[int]] = collections.defaultdict(collections.Counter)
    with tarfile.open(archive_path) as archive:
        peaks = find_backlog_peaks(json.load(archive.extractfile("./records")), region)
        for member in archive:
            for row in map(json.loads, archive.extractfile(member) or []) if member.name.endswith(".timeline") else []:
                key = f"{row['unix_time'] // 5 * 5} {region if row['region'] == region else 'others'} {row['class']}"
                counts[key + " failed"] += row["refused"] + row["unknown"] + row["dropped"]
                histograms[key].update({int(latency): count for latency, count in (row.get("latency_counts_us") or {}).items()})
    for second in sorted({key.split()[0] for key in histograms}):
        cells = []
        for key in (f"{second} {group} {name}" for group in ("others", region) for name in ("local", "local_read")):
            latencies = sorted(histograms[key].elements())
            quantiles = "/".join(f"{latencies[int(fraction * len(latencies))] / 1000:.0f}" for fraction in (0.5, 0.99) if latencies)
            cells.append(f"{key.split(' ', 1)[1]} {len(latencies) // 5}/s, {counts[key + ' failed'] // 5} failed, {quantiles} ms")
        for group in ("others", region):
            peak = peaks[f"{second} {group}"]
            cells.append(f"{group} lag {peak['home_lag_seconds']:.1f} s, {peak['pending_transactions']:.0f} pending, {peak['in_doubt_transactions']:.0f} in doubt,"
                         f" {peak['resident_memory_bytes'] / 2**30:.1f} GiB")
        cells.append(f"others lag {peaks[second + ' others']['lag behind ' + region]:.1f} s behind {region}")
        print(second, *cells, sep=" | ")
