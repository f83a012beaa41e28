// node-postgres: a pool whose clients race for one seat, and a portal read in pieces.
import assert from "node:assert/strict";
import pg from "pg";
import Cursor from "pg-cursor";

const pool = new pg.Pool({ connectionString: process.env.DATABASE_URL, options: "-c search_path=node" });
await pool.query(`
  DROP SCHEMA IF EXISTS node CASCADE; CREATE SCHEMA node;
  CREATE TYPE tier AS ENUM ('stalls', 'circle');
  CREATE TABLE seats (id serial PRIMARY KEY, tier tier NOT NULL, fan text, tags text[], sold timestamptz, note jsonb);
  INSERT INTO seats (tier) SELECT 'circle' FROM generate_series(1, 250)`);
const [{ id }] = (await pool.query("SELECT min(id) AS id FROM seats")).rows;

const sold = new Date("2030-06-01T19:30:00.125Z");
async function buy(fan) {
  const text = "UPDATE seats SET fan = $1, tags = $2, sold = $3, note = $4 WHERE id = $5 AND fan IS NULL RETURNING *";
  try {
    return (await pool.query({ name: "buy", text, values: [fan, ["aisle", 'a "b"'], sold, { gift: true }, id] })).rows;
  } catch (error) {
    if (error.code === "40001") return buy(fan);
    throw error;
  }
}
const winners = (await Promise.all(Array.from({ length: 20 }, (_, fan) => buy(`fan ${fan}`)))).flat();
assert.deepEqual(winners, [{ id, tier: "circle", fan: winners[0].fan, tags: ["aisle", 'a "b"'], sold, note: { gift: true } }]);

await assert.rejects(pool.query("INSERT INTO seats (tier) VALUES ($1)", ["roof"]), { code: "22P02" });
await assert.rejects(pool.query("INSERT INTO seats (tier) VALUES (NULL)"), { code: "23502", column: "tier" });
assert.deepEqual((await pool.query("")).rows, []);

const client = await pool.connect();
const cursor = client.query(new Cursor("SELECT id FROM seats WHERE id >= $1 ORDER BY id", [id]));
for (const size of [100, 100, 50, 0]) assert.equal((await cursor.read(100)).length, size);
await cursor.close();
client.release();
await pool.end();
