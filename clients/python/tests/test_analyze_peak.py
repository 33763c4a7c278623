import subprocess
import sys
from pathlib import Path

SCRIPT = Path(__file__).parents[3] / "scripts" / "analyze-peak.py"


def format_span(step, mix, start, end, fields=""):
    duration_us = round((end - start) * 1e6)
    return f"time=2027-01-01T00:00:{end:06.3f}Z level=DEBUG msg=span step={step} mix={mix} duration_us={duration_us} {fields}\n"


def format_mix(mix, request_time, task_time):
    return (
        format_span("request", mix, request_time, request_time + 0.5)
        + format_span("version", mix, request_time + 0.5, request_time + 1)
        + format_span("deposit", mix, request_time + 1, request_time + 2, "bytes=27000")
        + format_span("task", mix, task_time, task_time + 3, "kind=partner cpu_us=1500000 is_reused=false")
        + format_span("write", mix, task_time + 3, task_time + 4)
    )


def test_overlapping_steps_count_once_and_a_queue_is_visible(tmp_path):
    (tmp_path / "a.log").write_text(format_mix(1, 0, 2) + format_mix(2, 0, 5))
    (tmp_path / "b.log").write_text(format_mix(3, 4, 6))
    output = subprocess.run([sys.executable, SCRIPT, tmp_path], check=True, capture_output=True, text=True).stdout
    assert "write    9.00, 10.00, 10.00; 6.00, 9.00, 9.00" in output
    assert (
        "10.0 s: computing 45.0%, disk 10.0%, receiving 10.0%, coordinator 10.0%, partners 0.0%, other 0.0%, idle 25.0%" in output
    )
    assert "a ends at 9.0 s, computes for 6.0 s, 2 new and 0 kept styles, 3.0 CPU-s, 54 KB of deposits" in output
    assert "Slowest 1% of mixes, mean s: queued 3.000, computing 3.000, disk 1.000, receiving 1.000, coordinator 1.000" in output


def test_a_wait_for_deposits_is_not_counted_as_a_queue(tmp_path):
    waiting_mix = format_span("request", 2, 0, 1) + format_span("version", 2, 8, 9) + format_span("write", 2, 9, 10)
    (tmp_path / "a.log").write_text(format_mix(1, 0, 2) + waiting_mix)
    output = subprocess.run([sys.executable, SCRIPT, tmp_path], check=True, capture_output=True, text=True).stdout
    assert "queued 0.000, computing 0.000, disk 1.000, receiving 0.000, coordinator 2.000, partners 7.000, other 0.000" in output
