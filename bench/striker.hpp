// Injects the run's fault into the benchmark's own cluster, and follows the cluster until it is steady again.
#pragma once

#include "bench/stage.hpp"
#include "bench/testbed.hpp"

namespace tandem::bench {

class Striker {
public:
    Striker(const Options& options, Testbed& testbed, Stage& stage, MapWatch& watch, rest::Client& http)
        : options_(options),
          testbed_(testbed),
          cluster_(testbed.cluster()),
          stage_(stage),
          watch_(watch),
          http_(http) {}

    // `turn` counts the faults before this one. Throws if the cluster does not recover in time.
    void strike(std::uint32_t turn, Episode& episode);

private:
    void await(std::string_view what, Duration interval, const std::function<bool()>& is_done);
    Episode choose_victims(std::uint32_t turn, const Placement& placement);
    [[nodiscard]] Episode zone_of(const Episode& of_one_box) const;
    void harm_some(std::uint32_t turn, Episode& episode);
    void black_out(Episode& episode);
    void outlast(const Episode& episode);
    void note_moves(Episode& episode);
    [[nodiscard]] bool is_repaired(const Episode& episode) const;
    void recover(Episode& episode, const std::vector<BoxId>& victims);
    void await_spares(const Episode& episode);
    void settle(Episode& episode);
    void await_quiet_map();
    bool is_healthy(bool with_all_boxes);
    bool has_share(BoxId box);

    const Options& options_;
    Testbed& testbed_;
    LocalCluster& cluster_;
    Stage& stage_;
    MapWatch& watch_;
    rest::Client& http_;
};

}  // namespace tandem::bench
