// A deploy to a process whose waiting handlers take longer to replay than one entry may.
#include "module/module.hpp"
#include "runtime/versions.hpp"
#include "typescript/cluster/building.hpp"

namespace tandem::rig {
namespace {

class ManyWaiting : public Versions {
protected:
    static constexpr int count = 6;

    // Replaying one handler uses up a slice. One that waits changes its journal every hour.
    static ModuleHash planner(const std::string& sleep_ms) {
        const support::TempFolder folder;
        return add_test_module(Module::load(support::build(folder, "planner", R"(
            import type { Flow, Uint8 } from "tandem";
            interface Forecast { id: Uint8 }
            export class P {
                static async onForecast(ctx: Flow<P>, { id }: Forecast): Promise<void> {
                    let sum = 0;
                    for (let step = 0; step < 300_000; step++) sum += step;
                    for (;;) await ctx.sleep()" + sleep_ms + R"();
                }
            })")));
    }

    ManyWaiting() {
        deploy(running);
        for (char id = 0; id < count; ++id) forecast(id);
        rig.pass(2s);
    }

    [[nodiscard]] std::string forecast_of(char id) const {
        const std::uint32_t fingerprint =
            schema::find_accepted(test_module(running)->schema().processes().front(), "Forecast")->fingerprint;
        return std::string(reinterpret_cast<const char*>(&fingerprint), sizeof fingerprint) + id;
    }

    answer::Any forecast(char id) { return rig.ask(request::Input{p, rig.fresh_key(), 0, forecast_of(id)}); }

    // Stops at the first other answer, or once there have been too many.
    int count_slices(
        const auto& request, const std::function<void()>& between = [] {}) {
        int slices = 1;
        for (; is<answer::Unfinished>(last = rig.ask(0, request)) && slices <= count; ++slices) between();
        return slices;
    }

    const ModuleHash running = planner("3_600_000");
    answer::Any last;
};

TEST_F(ManyWaiting, AreReplayedInSlicesAndEachOnlyOnce) {
    const request::Check binding{planner("1000 * 3600")};
    EXPECT_EQ(count_slices(request::DryCheck{binding}, [&] { restart_from_snapshots(); }), count);
    const std::clock_t start = std::clock();
    forecast(count);
    const std::clock_t of_one_handler = std::clock() - start;
    EXPECT_EQ(count_slices(binding), 1);
    EXPECT_TRUE(is<answer::Saved>(forecast(count + 1)));
    prepare(binding.module);
    const std::clock_t before_switch = std::clock();
    EXPECT_EQ(std::get<answer::Modules>(rig.ask(0, request::Switch{binding.module, deploys})).current, binding.module);
    EXPECT_LT(std::clock() - before_switch, count / 2 * of_one_handler);
    EXPECT_FALSE(rig.summary(p).parked);
}

TEST_F(ManyWaiting, ThatKeepChangingLetTheFirstPassEnd) {
    const auto wake_all = [&] {
        rig.jump(1h);
        rig.pass(3s);
    };
    EXPECT_LE(count_slices(request::DryCheck{{planner("1000 * 3600")}}, wake_all), count);
}

TEST_F(ManyWaiting, HideNoHandlerThatWouldBeStranded) {
    const request::Check binding{planner("id === 99 ? 1 : 3_600_000")};
    ASSERT_TRUE(is<answer::Unfinished>(rig.ask(0, request::DryCheck{binding})));
    forecast(99);
    for (char id = 0; id < count / 2; ++id) forecast(id);
    count_slices(request::DryCheck{binding});
    count_slices(binding);
    EXPECT_THAT(refusal(last), HasSubstr("would be stranded"));

    // As when the check has lapsed.
    prepare(binding.module);
    rig.ask(0, request::Switch{binding.module, deploys});
    EXPECT_TRUE(rig.summary(p).parked);
}

}  // namespace
}  // namespace tandem::rig
