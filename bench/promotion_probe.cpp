#include "bench/promotion_probe.hpp"

#include <algorithm>
#include <set>

namespace tandem::bench {
namespace {

ClientOptions away_from(const std::vector<bool>& harmed) {
    const auto sound_box = static_cast<std::size_t>(std::ranges::find(harmed, false) - harmed.begin());
    return {.patience = std::chrono::seconds(10), .first_endpoint = sound_box};
}

}  // namespace

PromotionProbe::PromotionProbe(const Access& access, const Placement& placement, const std::vector<bool>& harmed)
    : client_(access, away_from(harmed)) {
    std::set<ShardId> wanted;
    for (ShardId shard = 0; shard < placement.shards.size(); ++shard) {
        if (!placement.shards[shard].empty() && harmed[placement.shards[shard].front()]) wanted.insert(shard);
    }
    for (std::size_t number = 0; !wanted.empty(); ++number) {
        std::string process = "probe/" + std::to_string(number);
        if (wanted.erase(placement.shard_of(process)) != 0) processes_.push_back(std::move(process));
    }
}

void PromotionProbe::start() {
    answered_ = std::async(std::launch::async, [this] { return ask_all(); });
}

std::optional<Instant> PromotionProbe::ask_all() try {
    for (const std::string& process : processes_) client_.follow(process, std::nullopt, [](const Record&) {});
    client_.flush();
    return steady_now();
} catch (const ClientError&) {
    return std::nullopt;
}

}  // namespace tandem::bench
