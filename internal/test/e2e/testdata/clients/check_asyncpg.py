"""Uses asyncpg as an application does. The PG* environment variables name the gateway."""

import asyncio
import io

import asyncpg
from samples import ACCOUNT_ROWS, SAMPLE_ROW, assert_equal, expect_error


async def check_types(connection: asyncpg.Connection) -> None:
    placeholders = ", ".join(f"${index + 1}" for index in range(len(SAMPLE_ROW)))
    insert = await connection.prepare(f"INSERT INTO samples VALUES ({placeholders}) RETURNING *")
    assert_equal(SAMPLE_ROW, tuple(await insert.fetchrow(*SAMPLE_ROW)))
    assert_equal('{"a": [1]}', await connection.fetchval("UPDATE samples SET document = $1 WHERE home = 'eu' RETURNING document", '{"a":[1]}'))


async def check_batches_and_savepoints(connection: asyncpg.Connection) -> None:
    async with connection.transaction(isolation="serializable"):
        await connection.executemany("INSERT INTO accounts VALUES ($1, $2, $3, $4)", ACCOUNT_ROWS[:200])
        with expect_error(asyncpg.CheckViolationError):
            async with connection.transaction():
                await connection.execute("UPDATE accounts SET balance = $1 WHERE home = 'eu' AND id = 1", -1)
    await connection.execute("INSERT INTO accounts SELECT * FROM unnest($1::text[], $2::bigint[], $3::text[], $4::bigint[])", *zip(*ACCOUNT_ROWS[200:]))


async def check_cursor(connection: asyncpg.Connection) -> None:
    async with connection.transaction(readonly=True):
        query = "SELECT * FROM accounts WHERE home = $1 ORDER BY id"
        assert_equal(ACCOUNT_ROWS, [tuple(row) async for row in connection.cursor(query, "eu", prefetch=60)])
        cursor = await connection.cursor(query, "eu")
        await cursor.forward(10)
        assert_equal(ACCOUNT_ROWS[10], tuple(await cursor.fetchrow()))


async def check_copy(connection: asyncpg.Connection) -> None:
    await connection.copy_records_to_table("accounts", records=[("us", 1, None, 5)])
    output = io.BytesIO()
    await connection.copy_from_query("SELECT * FROM accounts WHERE home = $1", "us", output=output, format="csv")
    assert_equal(b"us,1,,5\n", output.getvalue())


async def check_enums(connection: asyncpg.Connection) -> None:
    rows = [(1, "requested", ["requested", None]), (2, "completed", [])]
    await connection.execute("INSERT INTO trips VALUES ($1, $2, $3)", *rows[0])
    await connection.copy_records_to_table("trips", records=rows[1:])
    found = await connection.fetch("SELECT * FROM trips WHERE state = ANY($1) ORDER BY id", ["requested", "completed"])
    assert_equal(rows, [tuple(row) for row in found])
    assert_equal(1, await connection.fetchval("SELECT id FROM trips WHERE state = $1 AND $1 < 'accepted'", "requested"))


async def check_cancel(connection: asyncpg.Connection) -> None:
    with expect_error(asyncio.TimeoutError):
        await connection.execute("SELECT pg_sleep(3600)", timeout=1)
    assert_equal(1, await connection.fetchval("SELECT 1"))


async def main() -> None:
    async with asyncpg.create_pool(min_size=1, max_size=1, server_settings={"statement_timeout": "120s"}) as pool:
        for check in check_types, check_batches_and_savepoints, check_cursor, check_copy, check_enums, check_cancel:
            async with pool.acquire() as connection:
                assert_equal("UTC", await connection.fetchval("SHOW TimeZone"))
                await check(connection)
                await connection.execute("SET TIME ZONE 'Asia/Tokyo'")  # the pool resets it


asyncio.run(main())
