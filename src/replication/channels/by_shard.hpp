// A value for each shard, zero until it is set. A busy primary touches most of them in every few beats, and an array
// of them takes fewer cache lines than a hash table does.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace tandem {

template <class Value>
class ByShard {
public:
    Value& operator[](ShardId shard) {
        if (shard >= values_.size()) [[unlikely]]
            values_.resize(std::size_t{shard} + 1);
        return values_[shard];
    }
    [[nodiscard]] const std::vector<Value>& all() const { return values_; }
    void clear() { values_.clear(); }

private:
    std::vector<Value> values_;
};

}  // namespace tandem
