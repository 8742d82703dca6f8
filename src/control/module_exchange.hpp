// Gets modules onto boxes: an upload is offered to every live box, and a box that lacks one that the map names asks
// the others in turn. For the errands' thread; files and children are left to a worker.
#pragma once

#include <list>
#include <map>
#include <set>

#include "control/errand_frames.hpp"
#include "control/module_store.hpp"

namespace tandem {

class ModuleExchange {
public:
    // `on_arrival` is called, on the worker's thread, when the store has gained a module.
    ModuleExchange(BoxId self, ModuleStore& store, Loop& loop, ErrandLinks& links, std::function<void()> on_arrival);
    void stop() { worker_.stop(); }

    void set_map(MapPtr map);
    void upload(Blob bytes, std::function<void(UploadResult)> done);

    void on_frame(BoxId from, const errand::OfferModule& offer);
    void on_frame(BoxId from, const errand::WantModule& want);
    void on_frame(BoxId from, const errand::ModuleFile& file);
    void on_frame(BoxId from, const errand::HaveModule& have);

private:
    struct Upload {
        StoredModulePtr module;
        std::function<void(UploadResult)> done;
        Instant deadline;
        std::set<BoxId> holders;
        std::map<BoxId, Instant> offered_until;
    };

    // Stores the bytes on the worker, and then calls `done` on the errands' thread.
    void store(Blob bytes, ModuleStore::Origin origin, std::function<void(UploadResult)> done);
    void fetch(const std::string& name);
    void advance();
    // True once the upload has ended.
    bool advance(Upload& upload, Instant now);

    BoxId self_;
    ModuleStore& store_;
    Loop& loop_;
    ErrandLinks& links_;
    std::function<void()> on_arrival_;
    boost::asio::steady_timer timer_;

    MapPtr map_;
    std::list<Upload> uploads_;
    std::set<std::string> sought_;  // Each is looked for on this box's disk once, and then on other boxes.
    std::map<std::string, Instant> next_ask_;
    std::size_t asks_ = 0;
    Loop worker_{"modules", Loop::Priority::normal};
};

}  // namespace tandem
