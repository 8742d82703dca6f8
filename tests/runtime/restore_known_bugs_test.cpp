// What a restore cannot yet keep. journal/bugs/what-a-restore-cannot-know.md says why.
#include "protocol/plain_ids.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class KnownBugRestores : public Story {
protected:
    KnownBugRestores() {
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

TEST_F(KnownBugRestores, PlainIdsRiseThoughTheSecondHasAnEarlierClock) {
    const auto offset_after = [&](Duration time) {
        restore_after(time);
        return jumps_in(std::get<answer::Subscribed>(rig.ask(request::Subscribe{a})).eras).at(0).offset;
    };
    const IdOffset first = offset_after(2h);
    EXPECT_GT(offset_after(1h), first);
}

}  // namespace
}  // namespace tandem::rig
