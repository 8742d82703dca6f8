// `tandem pod leave`
#include <fmt/format.h>

#include "cluster/map/map.hpp"
#include "io/config/kept_addresses.hpp"
#include "tools/cli/admin_commands.hpp"
#include "tools/cli/boxes.hpp"
#include "tools/cli/kubernetes/manifests.hpp"
#include "tools/cli/kubernetes/pod.hpp"
#include "tools/cli/kubernetes/pod_commands.hpp"
#include "tools/cli/kubernetes/restart_turn.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli::kubernetes {
namespace {

namespace json = boost::json;

// Fewer replicas cannot be a cluster, so they mean that it is being stopped, and every box keeps its data.
bool is_scaled_away(const std::string& name, WantedPods wanted) {
    const std::optional<std::size_t> ordinal = ordinal_of(name);
    return wanted.count >= copies_per_shard && ordinal &&
           (*ordinal < wanted.first || *ordinal >= wanted.first + wanted.count);
}

// A server that is starting, or a token that is being replaced, gives the same refusal as an account that is deleted.
constexpr std::chrono::seconds longest_passing_refusal{10};

// A box that has not served for this long is no loss, and its restart may be the very cure. One that is out for a
// moment is about to count again.
constexpr std::chrono::seconds idle_box_patience{10};

struct Readiness {
    bool is_serving = false;
    bool is_safe = false;
    std::string objection;
};

Readiness ask_own_box(const BoxConfig& config) {
    const std::string endpoint = fmt::format("https://localhost:{}", config.boxes[config.self].port + client_port);
    try {
        rest::Connection own({.ca = config.keys.ca}, endpoint, idle_box_patience);
        const rest::Response safe = own.call({.target = "/v1/ready?safe=true"}, idle_box_patience);
        if (safe.ok()) return {.is_serving = true, .is_safe = true};
        return {.is_serving = own.call({.target = "/v1/ready"}, idle_box_patience).ok(), .objection = safe.problem()};
    } catch (const rest::Unreachable& error) {
        return {.objection = error.what()};
    }
}

class Leaving {
public:
    Leaving(BoxConfig config, SessionOptions options) : config_(std::move(config)), options_(std::move(options)) {}

    // The replicas are read afresh for each step, since they may change again while a box waits or drains.
    void step() {
        const WantedPods wanted = wanted_pods();
        if (wanted.count < copies_per_shard) return;
        if (is_scaled_away(name(), wanted)) return drain_and_retire();
        const Readiness own = ask_own_box(config_);
        if (own.is_serving) last_served_ = steady_now();
        if (own.is_safe) return claim_restart();
        if (steady_now() - last_served_ > idle_box_patience) return;
        if (own.is_serving) retire_abandoned_boxes();
        throw std::runtime_error(own.objection);
    }

private:
    [[nodiscard]] const std::string& name() const { return config_.boxes[config_.self].name; }

    // Deleting the manifests takes the account with it, and the service that names the boxes. A refusal alone says
    // nothing, however long it lasts.
    WantedPods wanted_pods() {
        try {
            const WantedPods wanted = api_.wanted_pods();
            last_granted_ = steady_now();
            return wanted;
        } catch (const AccountRefused&) {
            if (steady_now() - last_granted_ < longest_passing_refusal || has_another_box_a_name()) throw;
            return {};
        }
    }

    // A pod finds its own name in /etc/hosts.
    [[nodiscard]] bool has_another_box_a_name() const {
        return std::ranges::any_of(config_.boxes, [&](const BoxAddress& box) {
            return box.name != name() && !ask_name_server(box.address).empty();
        });
    }

    // Another pod may have had a whole turn since this one asked.
    void claim_restart() {
        turn_.take();
        if (const Readiness own = ask_own_box(config_); !own.is_safe) throw std::runtime_error(own.objection);
    }

    void drain_and_retire() const {
        Session session = impatient_session(options_);
        const json::value status = session.status();
        BoxRegister known(api_, config_.cluster_id);
        const BoxList told = boxes_in(status);
        known.note(told);
        if (!told.removed.contains(config_.self)) {
            const json::value box = box_named(status, name());
            if (text_at(box, "state") != "down") drain_box(session, name(), /*wait=*/true);
            if (!is_scaled_away(name(), api_.wanted_pods())) return;  // It is wanted again, and only restarts.
            retire(session, known, box);
        }
        note_keys_gone(session, name());
    }

    // A pod that was not running when it was scaled away has left its box behind, and no restart is safe beside that.
    void retire_abandoned_boxes() const {
        Session session = impatient_session(options_);
        const json::value status = session.status();
        const WantedPods wanted = api_.wanted_pods();  // Afterwards, or a box just added would seem abandoned.
        for (const json::value& box : list_at(status, "boxes")) {
            if (text_at(box, "state") == "removed" || field(box, "reachable") == true) continue;
            if (!is_scaled_away(text_at(box, "name"), wanted)) continue;
            BoxRegister known(api_, config_.cluster_id);
            retire(session, known, box);
        }
    }

    const ApiServer api_;
    BoxConfig config_;
    SessionOptions options_;
    RestartTurn turn_{api_, config_.cluster_id, name()};
    Instant last_served_ = steady_now();
    Instant last_granted_ = steady_now();
};

}  // namespace

void leave(const std::filesystem::path& config, const SessionOptions& options) {
    Leaving leaving(load_box_config(config), options);
    keep_trying([&] { leaving.step(); });
    say("The host may be stopped.");
}

}  // namespace tandem::cli::kubernetes
