# A scheduled backup deleted through a link

Found by the reader of outside services, a model. It is in 0.5.0. Class S1.

**How it showed.** `ln -sf NEW latest` had put links to the later backups inside the first. When the first was deleted, so were all files of the later ones.

**Cause.** The library's listing of a local folder follows links, and `Store::clear` deleted whatever it listed. A backup that starts afresh and an export that fails used the same function.

**Fix.** `Store::clear` and the listing of a folder's top follow no link. A link in the series' folder is no member of the series. A file that no backup has written stays, and the command names it.

**Tests.** `backup/scheduled_backups_delete_nothing_through_a_link.py`, and `no_link_is_followed_and_no_stranger_is_deleted` in the crate `backup`.
