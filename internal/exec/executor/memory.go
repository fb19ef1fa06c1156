package executor

// YieldCache is shard.Engine.YieldCache.
func (x *Executor) YieldCache(sessionBytes int) { x.shards.YieldCache(sessionBytes) }
