// usage: node work.js URL...     pg-boss makes a partition for each queue, and drops it with the queue.
const assert = require("node:assert");
const PgBoss = require("pg-boss");
const { exercise } = require("./jobs");

let spares = 0;

exercise("pg-boss", async (url, print, fail) => {
  const boss = new PgBoss({ connectionString: url, max: 3 }).on("error", fail);
  await boss.start();
  await boss.createQueue("tickets", { retryLimit: 2 });

  const spare = `spare${spares++}`;
  await boss.createQueue(spare, { policy: "short" });
  assert.ok(await boss.send(spare, {}));
  assert.strictEqual(await boss.send(spare, {}), null);
  await boss.purgeQueue(spare);
  await boss.deleteQueue(spare);

  for (let thread = 0; thread < 4; thread++) {
    await boss.work("tickets", { pollingIntervalSeconds: 0.5 }, async ([job]) => print(job.data.ticket));
  }
  return { add: (ticket) => boss.send("tickets", { ticket }), stop: () => boss.maintain().then(() => boss.stop()) };
});
