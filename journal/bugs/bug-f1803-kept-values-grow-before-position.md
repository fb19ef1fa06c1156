# F1803: values that other transactions add before a bulk update's position are not counted

- **Status:** Open.
