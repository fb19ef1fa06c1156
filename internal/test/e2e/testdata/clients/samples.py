"""Values and assertions that the Python driver tests share."""

import datetime
import decimal
import uuid
from collections.abc import Iterator
from contextlib import contextmanager

# One row of table samples, with None for the jsonb column, which each driver adapts differently.
SAMPLE_ROW: tuple[object, ...] = (
    "eu", 1, True, -7, decimal.Decimal("12345.678"), 0.1, "tab\t'é'\\", b"\x00\xff",
    uuid.UUID("0b7e6c1e-5f0a-4c55-9a53-3f1f0c6d2a11"), datetime.date(2024, 2, 29),
    datetime.datetime(2024, 2, 29, 1, 2, 3, 456789, datetime.timezone.utc), datetime.timedelta(days=2, seconds=3),
    None, [1, None, 3], "Ada",
)
ACCOUNT_ROWS: list[tuple[str, int, str, int]] = [("eu", index, f"name {index}", 10) for index in range(250)]


def assert_equal(expected: object, actual: object) -> None:
    assert expected == actual, f"expected {expected!r}, found {actual!r}"


@contextmanager
def expect_error(error_type: type[BaseException]) -> Iterator[None]:
    try:
        yield
    except error_type:
        return
    raise AssertionError(f"expected {error_type.__name__}")
