"""Formats sizes and durations for people."""


def size(count_bytes: float) -> str:
    """Decimal units, as storage is sold: 12.6 GB."""
    if count_bytes < 1000:
        return f"{count_bytes:.0f} B"
    for unit in ("kB", "MB", "GB", "TB", "PB"):  # noqa: B007
        count_bytes /= 1000
        if count_bytes < 999.95:
            break
    return f"{count_bytes:.1f} {unit}"


def duration(seconds: float) -> str:
    """The two largest units: 4 s, 5 min 12 s, 1 h 30 min."""
    minutes, seconds = divmod(round(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    if hours:
        return f"{hours} h {minutes} min"
    return f"{minutes} min {seconds} s" if minutes else f"{seconds} s"
