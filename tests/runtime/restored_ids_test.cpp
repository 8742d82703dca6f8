// The plain ids of two restores of one backup.
#include "protocol/plain_ids.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class TwoRestores : public Story {
protected:
    TwoRestores() {
        constexpr CutId cut{7};
        rig.run(a, {{emit, 1}});
        rig.ask(0, request::OpenCut{cut});
        rig.ask(0, request::AdvanceCut{cut, CutStep::take});
        rig.ask(0, request::AdvanceCut{cut, CutStep::seal});
        backup_ = std::get<answer::CutPage>(rig.ask(0, request::ReadCut{cut, {}, 1'000'000})).bytes;
    }

    void restore_after(Duration time) {
        std::destroy_at(&rig);
        std::construct_at(&rig);
        rig.jump(time);
        rig.ask(0, request::Restore{RestoreStep::begin});
        rig.ask(0, request::RestorePart{{}, 0, backup_});
        rig.ask(0, request::Restore{RestoreStep::finish});
    }

private:
    std::string backup_;
};

TEST_F(TwoRestores, GiveRisingPlainIdsOnTheOperatorsWordThoughTheSecondHasAnEarlierClock) {
    const auto offset = [&] {
        return jumps_in(std::get<answer::Subscribed>(rig.ask(request::Subscribe{a})).eras).at(0).offset;
    };
    restore_after(2h);
    const IdOffset first = offset();
    restore_after(1h);
    rig.log(0, event::IdsAbove{first});
    rig.ask(0, request::Restore{RestoreStep::release});
    EXPECT_GT(offset(), first);
}

}  // namespace
}  // namespace tandem::rig
