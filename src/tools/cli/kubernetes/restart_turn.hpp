// Lets one pod at a time go from finding a restart safe to stopping its box. From then on the cluster itself tells the
// others that no restart is safe. The turn is a key in the ConfigMap of the BoxRegister.
#pragma once

#include "base/ids.hpp"
#include "tools/cli/kubernetes/api_server.hpp"

namespace tandem::cli::kubernetes {

// Each call throws as ApiServer does, which it also does if another pod writes at the same moment.
class RestartTurn {
public:
    RestartTurn(const ApiServer& api, std::uint64_t cluster_id, std::string pod);

    // Throws std::runtime_error while another pod has the turn.
    void take();
    // Does nothing unless this pod has it.
    void give_back() const;

private:
    [[nodiscard]] bool is_own(std::string_view holder) const;

    const ApiServer& api_;
    std::string config_map_;
    std::string pod_;
    std::string seen_holder_;
    Instant seen_since_;
};

}  // namespace tandem::cli::kubernetes
