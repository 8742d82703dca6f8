#include "base/ids.hpp"

#include "base/hash.hpp"

namespace tandem {

ShardId shard_of_group(std::string_view group, std::uint32_t shard_count) {
    return static_cast<ShardId>(((hash64(group) >> 32U) * shard_count) >> 32U);
}

}  // namespace tandem
