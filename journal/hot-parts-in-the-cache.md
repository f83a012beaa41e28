# Hot parts in the cache
