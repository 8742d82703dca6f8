// Moves every shard to another module, or none. First each shard checks the module twice, which switches nothing. Only
// if all agree does the map name it as `deploying`, and then every shard prepares, and then every shard switches.
// Those steps can be repeated, by any gateway and by several at once, so a deploy whose gateway dies is finished by
// another. It is turned back only if a shard's check has lapsed before it prepares, and now fails. Does no I/O.
#pragma once

#include <functional>

#include "cluster/coordinator/changes.hpp"
#include "gateway/dispatch/dispatcher.hpp"

namespace tandem {

// `name` is a module's, as the map has it.
ModuleHash hash_of_module(std::string_view name);
std::string name_of_module(ModuleHash hash);

struct DeployOrder {
    std::string module;  // Some box must have its file.
    std::vector<std::string> drops;
    bool only_check = false;
    bool shared_objects = false;  // These two are as in schema::Confirmations.
    bool same_numbers = false;
    Consent consent;
    // What the gateway's map said when the order was worked out. The order is void if the shards have moved on.
    std::optional<Modules> assumes;
};

struct DeployResult {
    enum class Kind : std::uint8_t {
        done,
        refused,   // The module does not fit the data. Nothing changed.
        conflict,  // With another deploy. Nothing changed.
        outdated,  // The shards run neither of the modules that the order assumes. Nothing changed.
        unknown,   // Shards or the map did not answer. Ordering it again is safe.
    };
    Kind kind = Kind::done;
    std::string detail;
};

class Deployer {
public:
    using ChangeMap = std::function<void(const change::Any& change, std::function<void(const ChangeResult&)> done,
                                         const Consent& consent)>;
    using Done = std::function<void(const DeployResult&)>;

    // It must outlive its deploys' calls and changes, or those must never end.
    // Any thread may call `clock`.
    Deployer(Dispatcher& dispatcher, ChangeMap change_map, std::function<Instant()> clock = steady_now)
        : dispatcher_(dispatcher), change_map_(std::move(change_map)), clock_(std::move(clock)) {}

    void deploy(DeployOrder order, Done done);

    // Finishes a deploy that its own gateway seems to have left, if `self` is the first box that serves. Call it after
    // each new map, and then regularly for as long as the map shows a deploy.
    void tend(BoxId self);

private:
    class Rollout;

    Dispatcher& dispatcher_;
    ChangeMap change_map_;
    std::function<Instant()> clock_;
    std::uint64_t watched_ = 0;  // The version of the map that began it.
    Instant due_;
    bool finishing_ = false;
};

}  // namespace tandem
