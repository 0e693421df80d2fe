# Uploads that the receivers schedule

In 0.5.0 senders pushed, and answered slowness with further connections and copies. [The manual](../docs/uploads.md) has the rules that replaced that.
