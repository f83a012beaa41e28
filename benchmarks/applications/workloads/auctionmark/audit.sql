SELECT 'items that disagree with their bids', count(*)
FROM item JOIN (SELECT ib_i_id, count(*) AS bids, max(ib_bid) AS highest FROM item_bid GROUP BY ib_i_id) b ON ib_i_id = i_id
  LEFT JOIN item_max_bid ON imb_i_id = i_id
WHERE i_num_bids <> bids OR i_current_price <> highest OR imb_ib_id IS DISTINCT FROM bids;
SELECT 'bids differ from what was confirmed', count(*) - 40000 - :new_bid FROM item_bid;
SELECT 'comments differ from what was confirmed', sum(u_comments) - :new_comment FROM useracct;
SELECT 'money made or lost', sum(u_balance) + :new_item FROM useracct;
SELECT 'sold items without a purchase', count(*) - (SELECT count(*) FROM item_purchase) FROM item WHERE i_status = 'sold';
