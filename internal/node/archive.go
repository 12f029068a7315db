package node

import "time"

func (s scraper) archive(p page) {
	var age, every, unread float64
	for _, l := range s.leaders {
		if stats := l.stats.Load(); stats != nil && stats.Archived != nil {
			r := stats.Archived
			age, every, unread = max(0, time.Since(time.UnixMilli(int64(r.Began))).Seconds()), float64(r.EveryMs)/1000, float64(r.Unread)
		}
	}
	p.metric("berth_archive_age_seconds", "Since the newest pass of the datacenter's archive began. It is 0 but at the leader of the first shard.")(age)
	p.metric("berth_archive_interval_seconds", "How often a pass is due, or 0 if none is.")(every)
	p.metric("berth_archive_unread_actors", "Actors that the newest pass could not read.")(unread)
}
