// Whether all of a stream's readers are in touch. It may have 100,000 and ask 50 times a second, so this looks at one
// reader of each shard every time, and at the others in turn.
#pragma once

#include <set>
#include <vector>

#include "gateway/dispatch/dispatcher.hpp"

namespace tandem {

class TouchCheck {
public:
    // `readers` must be the same each time.
    bool passes(Dispatcher& dispatcher, const auto& readers) {
        if (readers.empty()) return true;
        const Calls& calls = dispatcher.calls();
        if (std::exchange(shard_count_, calls.shard_count()) != calls.shard_count()) {
            one_of_each_shard_.clear();
            std::set<ShardId> shards;
            for (const FeedReader& reader : readers) {
                if (shards.insert(calls.shard_of(reader.process())).second) one_of_each_shard_.push_back(&reader);
            }
        }
        for (const FeedReader* const reader : one_of_each_shard_) {
            if (!dispatcher.feeds().in_touch(*reader)) return false;
        }
        if (!dispatcher.feeds().in_touch(readers[next_])) return false;
        next_ = (next_ + 1) % readers.size();
        return true;
    }

private:
    std::uint32_t shard_count_ = 0;
    std::vector<const FeedReader*> one_of_each_shard_;
    std::size_t next_ = 0;
};

}  // namespace tandem
