// A type that keeps fewer records than the default.
#include "runtime/versions.hpp"

namespace tandem::rig {
namespace {

struct Chirp {
    std::uint32_t times = 1;
};
TANDEM_FIELDS(Chirp, times)

struct Chirper {
    std::int64_t chirps = 0;
    void on(Context& context, const Chirp& chirp) {
        for (std::uint32_t time = 0; time < chirp.times; ++time) context.emit(Report{++chirps});
    }
};
TANDEM_FIELDS(Chirper, chirps)

template <int Count>
void keeps(Types& types) {
    types.process<Chirper, Chirp>("p").keep_output_records(Count);
}

class FewRecords : public Versions {
protected:
    answer::Subscribed from_start() { return std::get<answer::Subscribed>(rig.ask(request::Subscribe{p, 0})); }
};

TEST_F(FewRecords, OutlastTheFiveMinutes) {
    deploy(version<keeps<2>>());
    rig.input(p, Chirp{100});
    rig.serve(299s);
    EXPECT_THAT(rig.records(p), SizeIs(100));
    rig.serve(1min);
    restart_from_snapshots();
    EXPECT_EQ(from_start().after, 98);
    EXPECT_THAT(rig.records(p), ElementsAre(Report{99}, Report{100}));
}

TEST_F(FewRecords, OfASlowWriterGoOneByOne) {
    deploy(version<keeps<10>>());
    for (std::int64_t written = 1; written <= 40; ++written) {
        rig.input(p, Chirp{});
        rig.serve(4min);
        const std::vector<Report> kept = rig.records(p);
        ASSERT_THAT(kept, SizeIs(std::min<std::int64_t>(written, 10)));
        ASSERT_EQ(kept.back().number, written);
    }
}

TEST_F(FewRecords, MayBeNoneAndTheNumbersGoOn) {
    deploy(version<keeps<0>>());
    rig.input(p, Chirp{3});
    rig.serve(6min);
    restart_from_snapshots();
    EXPECT_EQ(from_start().after, 3);
    EXPECT_THAT(rig.records(p), IsEmpty());
    rig.input(p, Chirp{});
    EXPECT_EQ(from_start().after, 3);
    EXPECT_THAT(rig.records(p), ElementsAre(Report{4}));
}

TEST_F(FewRecords, ExpireInProcessesThatRestToo) {
    deploy(version<keeps<1>>());
    for (int nth = 0; nth < 200; ++nth) rig.input(name_on(0, nth, "p"), Chirp{3});
    rig.serve(7min);
    EXPECT_THAT(rig.records(name_on(0, 150, "p")), ElementsAre(Report{3}));
}

TEST_F(FewRecords, ReplaceTheUsualThousandOnlyOnRequest) {
    deploy(version<plain<Chirper, Chirp>>());
    rig.input(p, Chirp{5});
    EXPECT_THAT(check(version<keeps<2>>()), HasSubstr("--drop p.output"));
    EXPECT_EQ(deploy(version<keeps<2>>(), {"p.output"}), "");
    rig.serve(6min);
    EXPECT_THAT(rig.records(p), SizeIs(2));
}

}  // namespace
}  // namespace tandem::rig
