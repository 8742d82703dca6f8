// A host's log, and that of its nodes, goes to standard output through a relay: no thread that serves waits for it.
#pragma once

namespace tandem {

// Make one before the host's other threads and children. Its end, like a critical line, waits briefly for the reader.
class HostLog {
public:
    HostLog();
    HostLog(const HostLog&) = delete;
    HostLog& operator=(const HostLog&) = delete;
    ~HostLog();
};

}  // namespace tandem
