SELECT 'money made or lost', count(*) FROM (
  SELECT 200000 * 100000000000 + 100000000::bigint * (:deposit_checking + 20 * :transact_savings - 5 * :write_check)
         - (SELECT sum(bal) FROM savings) - (SELECT sum(bal) FROM checking) AS penalties) books
WHERE penalties NOT BETWEEN 0 AND :write_check;
