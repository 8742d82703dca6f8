#include "base/ids.hpp"

#include "base/hash.hpp"

namespace tandem {

ShardId shard_of(std::string_view process, std::uint32_t shard_count) {
    if (const auto open = process.find('{'); open != std::string_view::npos) {
        const auto close = process.find('}', open);
        if (close != std::string_view::npos && close > open + 1) process = process.substr(open + 1, close - open - 1);
    }
    return static_cast<ShardId>(((hash64(process) >> 32U) * shard_count) >> 32U);
}

}  // namespace tandem
