#include "tools/cli/kubernetes/restart_turn.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <utility>

#include "tools/cli/kubernetes/manifests.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli::kubernetes {
namespace {

constexpr const char* turn_key = "restarting";

// A pod may never return to give its turn back. By this time it has asked its box once more, and stopped it.
constexpr std::chrono::seconds longest_turn{20};

}  // namespace

RestartTurn::RestartTurn(const ApiServer& api, std::uint64_t cluster_id, std::string pod)
    : api_(api), config_map_(register_name(cluster_id)), pod_(std::move(pod)) {}

bool RestartTurn::is_own(std::string_view holder) const {
    return holder.starts_with(pod_ + ' ');
}

// The holder is written with the ConfigMap's version, so that the others can tell each of its turns from the last.
void RestartTurn::take() {
    const ConfigMap read = api_.merge_into_config_map(config_map_, {});
    const std::string holder = text_at(read.data, turn_key);
    if (std::exchange(seen_holder_, holder) != holder) seen_since_ = steady_now();
    if (!holder.empty() && !is_own(holder) && steady_now() - seen_since_ < longest_turn)
        throw std::runtime_error(fmt::format("{} restarts first", holder.substr(0, holder.find(' '))));
    std::ignore = api_.merge_into_config_map(config_map_, {read.version, {{turn_key, pod_ + ' ' + read.version}}});
}

void RestartTurn::give_back() const {
    const ConfigMap read = api_.merge_into_config_map(config_map_, {});
    if (is_own(text_at(read.data, turn_key)))
        std::ignore = api_.merge_into_config_map(config_map_, {read.version, {{turn_key, nullptr}}});
}

}  // namespace tandem::cli::kubernetes
