#include "control/config_check.hpp"

#include <fmt/core.h>

#include <stdexcept>

#include "base/box_ids.hpp"

namespace tandem {
namespace {

void require_same(std::string_view key, const auto& configured, const auto& stored) {
    if (configured == stored) return;
    throw std::runtime_error(
        fmt::format("{0} is '{1}' in this box's configuration, but the cluster has '{2}'. Editing the file cannot "
                    "change it: put back '{2}'",
                    key, configured, stored));
}

}  // namespace

void require_protocol(const Map& map) {
    if (can_run(newest_protocol, map.protocol)) return;
    throw std::runtime_error(fmt::format("the cluster runs protocol {}, and Tandem {} cannot, since its own is {}. {}",
                                         map.protocol, program_version(), newest_protocol,
                                         map.protocol > newest_protocol
                                             ? "No box can go back after `tandem upgrade`"
                                             : "Start this box with the version that the others have, or stop them all "
                                               "and run `tandem migrate` on each"));
}

void require_agreement(const BoxConfig& config, const Map& map) {
    require_same("'shards'", config.shards, map.first_shard_count());
    require_same("'lanes'", config.lanes, map.lanes);
    if (config.etcd.urls.empty() == map.site_etcd) {
        throw std::runtime_error(
            fmt::format("this cluster was made {} [etcd] in its configuration, and that cannot change",
                        map.site_etcd ? "with" : "without"));
    }
    for (const BoxId id : box_ids(std::min(config.boxes.size(), map.boxes.size()))) {
        const BoxAddress& listed = config.boxes[id];
        const Box& box = map.boxes[id];
        const auto key = [&](std::string_view name) { return fmt::format("'{}' of {} in 'boxes'", name, box.name); };
        require_same(key("name"), listed.name, box.name);
        require_same(key("address"), listed.address, box.address);
        require_same(key("port"), listed.port, box.port);
        if (!config.present_zone) require_same(key("zone"), listed.zone, box.zone);
    }
}

}  // namespace tandem
