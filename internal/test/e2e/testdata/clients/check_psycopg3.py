"""Uses psycopg 3 as an application does. The PG* environment variables name the gateway."""

import threading

import psycopg
from psycopg import errors
from psycopg.types.json import Jsonb
from samples import ACCOUNT_ROWS, SAMPLE_ROW, assert_equal, expect_error

connection: psycopg.Connection = psycopg.connect(autocommit=True)


def check_types() -> None:
    for placeholder, is_binary in ("%t", False), ("%b", True):
        with connection.transaction(force_rollback=True), connection.cursor(binary=is_binary) as cursor:
            cursor.execute(f"INSERT INTO samples VALUES ({', '.join([placeholder] * len(SAMPLE_ROW))}) RETURNING *", SAMPLE_ROW, prepare=True)
            assert_equal(SAMPLE_ROW, cursor.fetchone())
            cursor.execute(f"UPDATE samples SET document = {placeholder} WHERE home = 'eu' RETURNING document", [Jsonb({"a": [1]})])
            assert_equal(({"a": [1]},), cursor.fetchone())


def check_batches_and_savepoints() -> None:
    with connection.transaction():
        connection.cursor().executemany("INSERT INTO accounts VALUES (%s, %s, %s, %s)", ACCOUNT_ROWS)
        with expect_error(errors.UniqueViolation), connection.transaction():
            connection.execute("DELETE FROM accounts WHERE home = 'eu' AND id = 2")
            connection.execute("INSERT INTO accounts VALUES (%s, %s, %s, %s)", ACCOUNT_ROWS[1])


def check_failed_pipeline() -> None:
    with expect_error(errors.CheckViolation), connection.pipeline():
        for change in 5, -100, 5:
            connection.execute("UPDATE accounts SET balance = balance + %s WHERE home = 'eu' AND id = 1", [change])


def check_server_cursor() -> None:
    for is_binary in False, True:
        with connection.transaction(), connection.cursor("accounts", binary=is_binary) as cursor:
            cursor.execute("SELECT * FROM accounts WHERE home = %s AND id >= %s ORDER BY id", ["eu", 0])
            assert_equal(ACCOUNT_ROWS[:3], cursor.fetchmany(3))
            assert_equal(ACCOUNT_ROWS[3:], list(cursor))


def check_copy() -> None:
    with connection.cursor() as cursor:
        with cursor.copy("COPY accounts FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["text", "int8", "text", "int8"])
            copy.write_row(("us", 1, None, 5))
        with cursor.copy("COPY (SELECT * FROM accounts WHERE home = 'us') TO STDOUT") as copy:
            assert_equal([("us", "1", None, "5")], list(copy.rows()))


def check_cancel() -> None:
    is_done = threading.Event()

    def repeat_cancel() -> None:
        while not is_done.wait(0.1):
            connection.cancel()

    canceler = threading.Thread(target=repeat_cancel, daemon=True)
    canceler.start()
    with expect_error(errors.QueryCanceled):
        connection.execute("SELECT pg_sleep(3600)")
    is_done.set()
    canceler.join()


def check_settings_and_reset() -> None:
    connection.execute("SELECT set_config('TimeZone', %s, false), set_config('application_name', %s, false)", ["Asia/Tokyo", "billing"])
    assert_equal("Asia/Tokyo", connection.info.parameter_status("TimeZone"))
    assert_equal(("billing", None), connection.execute("SELECT current_setting('application_name'), current_setting('a.b', true)").fetchone())
    connection.execute("DISCARD ALL")
    assert_equal("UTC", connection.info.parameter_status("TimeZone"))


for check in check_types, check_batches_and_savepoints, check_failed_pipeline, check_server_cursor, check_copy, check_cancel, check_settings_and_reset:
    check()
