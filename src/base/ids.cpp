#include "base/ids.hpp"

#include "base/hash.hpp"

namespace tandem {

std::string_view group_of(std::string_view process) {
    if (const auto open = process.find('{'); open != std::string_view::npos) {
        const auto close = process.find('}', open);
        if (close != std::string_view::npos && close > open + 1) process = process.substr(open + 1, close - open - 1);
    }
    return process;
}

ShardId shard_of(std::string_view process, std::uint32_t shard_count) {
    return static_cast<ShardId>(((hash64(group_of(process)) >> 32U) * shard_count) >> 32U);
}

}  // namespace tandem
