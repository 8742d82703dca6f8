// How a lane's alert of a lost shard ends. The status leaves such alerts out once no shard is lost.
#pragma once

#include <string_view>

namespace tandem {

constexpr std::string_view lost_shard_alert = "is stopped: the disks that held it lack part of its log";

}  // namespace tandem
