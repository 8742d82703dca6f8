// What control planes ask of each other that is large or can wait. It has links and a thread of its own.
#pragma once

#include <string>
#include <variant>

#include "cluster/erasure_ledger.hpp"
#include "control/history/historian.hpp"
#include "control/history/symptoms.hpp"
#include "control/status.hpp"
#include "io/etcd/pumped_links.hpp"

namespace tandem {

namespace errand {

struct AskFigures {
    std::uint64_t round = 0;
};
struct Figures {
    std::uint64_t round = 0;
    BoxFigures figures;
};
// Just before Figures.
struct Load {
    std::uint64_t round = 0;
    LoadFigures load;
};
// Likewise, from `since::counted_work` on. It is JSON, so that a box can count more with no new frame.
struct Work {
    std::uint64_t round = 0;
    std::string json;
};

// Answered by HaveModule, or by WantModule and later HaveModule.
struct OfferModule {
    std::string name;
};
struct WantModule {
    std::string name;
};
struct ModuleFile {
    ByteView bytes;
};
struct HaveModule {
    std::string name;
};
// In place of HaveModule.
struct CannotKeepModule {
    std::string name;
    std::string why;
};

using Any = std::variant<AskFigures, Figures, OfferModule, WantModule, ModuleFile, HaveModule, TellHistory, HistoryNews,
                         CannotKeepModule, Load, TellSymptoms, SymptomsKept, AskLedger, LedgerPage, Work>;

}  // namespace errand

using ErrandLinks = PumpedLinks<errand::Any>;

}  // namespace tandem
