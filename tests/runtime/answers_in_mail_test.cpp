// A service's answers wait in the mail as messages do, and so shut out no input and no timer.
#include "runtime/versions.hpp"

namespace tandem::rig::answers_in_mail {
namespace {

struct Crawl {
    int pages = 0;
    bool has_time_limit = false;
};
TANDEM_FIELDS(Crawl, pages, has_time_limit)
struct Fetch {
    std::string idempotency_key;
};
TANDEM_FIELDS(Fetch, idempotency_key)
struct Page {};
TANDEM_FIELDS(Page)
struct Stop {};
TANDEM_FIELDS(Stop)

struct Crawler {
    int read = 0;
    int read_at_stop = -1;

    static void on(Context& context, const Crawl& crawl) {
        for (int page = 0; page < crawl.pages; ++page)
            context.ask("archive/pages", Fetch{std::to_string(page)}, 1h, crawl);
        if (crawl.has_time_limit) context.after(100ms, Stop{});
    }
    void on(Context& /*context*/, const Page& /*page*/, const Crawl& /*crawl*/) {
        move_handler_clock(60ms);
        ++read;
    }
    static void on(Context& /*context*/, Timeout /*timeout*/, const Crawl& /*crawl*/) {}
    void on(Context& /*context*/, const Stop& /*stop*/) { read_at_stop = read; }
};
TANDEM_FIELDS(Crawler, read, read_at_stop)

void crawling(Types& types) {
    types.process<Crawler, Crawl, Page, Stop>("p", ignoring<Late<Page>>);
    types.service<Fetch, Page>("archive");
}

TEST(AnswersInTheMail, AreOvertakenByAnInputAndByALateTimer) {
    constexpr int pages = 90;
    for (const bool by_timer : {false, true}) {
        const ModuleHash module = version<&crawling>();
        Rig rig{module};
        const std::string crawler = name_on(0, 0, "p");
        const request::TakeCalls take{"archive", pages, {}, wire::Fixed64{1}};
        rig.ask(0, take);
        rig.input(crawler, Crawl{pages, by_timer});
        const auto taken = std::get<answer::CallsTaken>(rig.ask(0, take));
        for (wire::Reader calls(taken.calls); !calls.done();) {
            rig.ask(request::AnswerCall{crawler, calls.get<KeptRecord>().number, "archive/pages", taken.since, module,
                                        encode_message(Page{})});
        }
        ASSERT_GT(rig.summary(crawler).mail, pages / 2);
        if (!by_timer) {
            ASSERT_TRUE(is<answer::Saved>(rig.input(crawler, Stop{})));
        }
        rig.pass(20s);
        EXPECT_EQ(rig.state<Crawler>(crawler).read, pages);
        EXPECT_THAT(rig.state<Crawler>(crawler).read_at_stop, testing::AllOf(testing::Gt(0), testing::Lt(pages / 2)));
        EXPECT_THAT(rig.divergences, IsEmpty());
    }
}

}  // namespace
}  // namespace tandem::rig::answers_in_mail
