package object

// TrashDirectory is the name of the directory that holds a trash. No client can use it in a key of any bucket.
const TrashDirectory = ".ringcache-trash"
