// An invoice is paid when it falls due, unless it has been cancelled.
#include <tandem/tandem.hpp>

struct Issue {
    std::int64_t due_in_seconds = 0;
    std::string text;
};
TANDEM_FIELDS(Issue, due_in_seconds, text)

struct Cancel {};
TANDEM_FIELDS(Cancel)

struct Due {};
TANDEM_FIELDS(Due)

struct Invoice {
    std::string step;
    std::string text;

    void on(tandem::Context& ctx, const Issue& issue) {
        step = "issued";
        text = issue.text;
        ctx.after(std::chrono::seconds(issue.due_in_seconds), Due{});
    }
    void on(tandem::Context& ctx, const Cancel& /*cancel*/) {
        if (step != "issued") return ctx.refuse("it is too late");
        step = "cancelled";
    }
    void on(tandem::Context& /*ctx*/, const Due& /*due*/) { step = step == "issued" ? "paid" : "lapsed"; }
};
TANDEM_FIELDS(Invoice, step, text)

TANDEM_MODULE(types) {
    types.process<Invoice, Issue, Cancel, Due>("invoice");
}
