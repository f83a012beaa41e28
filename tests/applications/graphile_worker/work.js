// usage: node work.js URL...     Half of the jobs are in named queues, whose jobs run one at a time.
const { Logger, run } = require("graphile-worker");
const { exercise } = require("./jobs");

exercise("graphile-worker", async (url, print, fail) => {
  const logger = new Logger(() => (level, message) => {
    if (level === "error" && !message.includes("the paper jammed")) fail(message);
  });
  const runner = await run({ connectionString: url, concurrency: 2, logger, taskList: { print: ({ ticket }) => print(ticket) } });
  const options = (ticket) => ({ jobKey: `ticket ${ticket}`, queueName: ticket % 2 ? `printer ${ticket % 3}` : undefined });
  return { add: (ticket) => runner.addJob("print", { ticket }, options(ticket)), stop: () => runner.stop() };
});
